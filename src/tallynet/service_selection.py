"""Selects what runs in a peer directory: a peer, or a phone that serves the same HTTP API."""

from tallynet.runtime.directory import PeerDirectory
from tallynet.runtime.service import Service, serve_until_cancelled


def select_service(directory: PeerDirectory) -> Service:
    if not directory.config.member.is_intermittent:
        return serve_until_cancelled
    from tallynet.phone.service import serve_phone  # a peer does not pay for its imports

    return serve_phone
