"""A server that answers the challenge of a client."""

import contextlib
import http.server
import threading

from tallynet import client as api
from tallynet.runtime.api.proof import CHALLENGE_HEADER, PROOF_HEADER, build_proof

TOKEN = "secret-token"
LISTENING_SECONDS = 10_000


@contextlib.contextmanager
def run_server(create_proof, is_keeping_connection=True):
    """Yield a client of a server that answers any request, and the requests that it has got."""
    requests = []

    class Handler(http.server.BaseHTTPRequestHandler):
        protocol_version = "HTTP/1.1" if is_keeping_connection else "HTTP/1.0"

        def answer_request(self):
            requests.append((self.command, self.headers["Authorization"]))
            self.send_response(200)
            if proof := create_proof(self.headers.get(CHALLENGE_HEADER, "").encode()):
                self.send_header(PROOF_HEADER, proof)
            self.send_header("Content-Length", "0")
            self.end_headers()

        do_HEAD = do_GET = do_PUT = answer_request  # noqa: N815

    with http.server.ThreadingHTTPServer(("127.0.0.1", 0), Handler) as server:
        threading.Thread(target=server.serve_forever, args=[0.01]).start()
        try:
            yield api.Client(api.format_api_url(server.server_port), TOKEN), requests
        finally:
            server.shutdown()


def create_valid_proof(challenge):
    return build_proof([TOKEN.encode()], challenge, LISTENING_SECONDS)
