"""HTTPS for phones. `worker.py`, `frontend.py` and `connections.py` run in worker processes."""
