# Who is at the other end

Three faults had one shape: something answered under a name that was not its own alone.

## A process on the API port

While a peer is stopped, any local process can listen on its port. Our client sent it the token and the
vote, and returned its labels.

| option | why not |
| --- | --- |
| A Unix socket in the peer directory | Existing programs use the TCP port, and would stay exposed. |
| TLS with a pinned key | A certificate for each peer, and a handshake for each request |
| A new route that needs no token | Every route answers 401 without one, and programs may check that. |
| **A challenge in a request without a token; the proof comes in the 401** | |

- The proof has a code for each token. With one code under the read-only token, whoever scrapes the
  metrics could have obtained `api_token`.
- A process can accept a connection, release the port, and forward the challenge once the peer is up.
  Binding the proof to the client's address stops that, but also stops `ssh -L`. The proof instead states
  how long the peer has listened, which must exceed the age of the connection.
- `http.client` silently reconnects after `Connection: close`. The client turns that off.

`get_status` on a shared machine, median of 500, three alternating runs: 0.55, 0.58, 0.51 ms with 0.1.0;
1.10, 1.15, 1.26 ms now. That includes the change of the HTTP server.

## Two devices with one key

Each new connection replaced the other device's, 150 times a second. A restart looks the same, except
that the replaced process never dials again. So half of the link id now names the process, and a replaced
one that returns is refused. Refusing the *earlier* process means that a false alarm hits a dead one.
The exception was a dead process whose last handshake packet arrives after its successor's, so a
completed handshake now closes the pending ones of other processes.

The refused process is silent for 10 minutes, then restarts its `Peer`, since it lacks the other's promises.
Exiting was simpler, but a supervisor would have restarted it at once, to replace the other.

## An index issued twice

Signing is offline, so a ledger from a backup cannot know what it has missed. Random indices would end
that, but every peer set is a bitmap. Indices that the network assigns would end it too, but
`membership sign` prints them, and operators keep them. What remains has three parts:

1. A second file keeps the next index when only the ledger is restored.
2. `sign` and `revoke` read the decisions of a running peer, if there is one.
3. If both fail, it is harmless: a removal names its key, and the second device is told why it is refused.

If neither device has joined yet, revoking one still uses up the index, and the other needs a new request.
