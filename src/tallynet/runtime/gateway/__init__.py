"""HTTPS for phones. Only `config.py` may be imported by a peer that is no gateway."""
