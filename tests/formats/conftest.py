import secrets

import pytest


@pytest.fixture
def tmp_path(tmp_path):
    """A network that is unpacked again at a path where it has run counts as restored."""
    (path := tmp_path / secrets.token_hex(4)).mkdir()
    return path
