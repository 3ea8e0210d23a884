# An intermittent phone runs no peer

- **Problem:** Phones had two protocols. That of peers needed a second authorization table, a trust rule for decisions, and a branch in most roles, and made each phone hold the registry.
- **Decision:** `peer run`, `Client` and `EmbeddedPeer` on a phone's directory start `phone/running_phone.py`, a client of the gateways behind the same HTTP API. The handshake refuses phones.
- **Every network has gateways,** so that `membership request --intermittent` keeps working. They share the peer's port, told apart by the first byte (`runtime/gateway/shared_port.py`), so an upgrade opens no port. The TLS thread starts with the first phone.
- **Old directories:** Their X25519 key cannot sign. The handshake request carries a signing key, and its refusal carries the operator's orders with the server lists, which the genesis authenticates. A decision records the key.
  `phone/peer_database.py` imports the acknowledgements, the last result and the open vote.
- **Kept promises:** A round waits for a running phone as it did for a connected one: a held `PUT /v1/presence` is a 10 s lease, which its gateway reports to the proposer. `ready` needs a `Freshness`
  certificate over a nonce, so a stale minority cannot make a phone ready.
- **Given up:** Phones restore no decision, labels or vote to servers. They need a list quorum, not one server. Tallies, decisions and members are one gateway's word; a record is checked against its certificate.
- **Simulator:** `phone/` is coroutines over `platform.py`, so seeds run the real client (`simulation/phone_peer.py`). A protocol message to a phone is a violation.
- **Replaced servers:** A removed gateway answers with only the later lists, and a phone keeps the newest list outside `state/`. Those replace `contacts.json`.
- **Fleet size:** Against 7 simulated servers, the answers to a state request and to a vote have the same size at 1,000, 100,000 and 1,000,000 registered phones (a test, since replaced, ran the first two),
  and idle servers make the same calls at the last two. No round has ended at that size. A lone vote then costs the servers 120 ms under the profiler, in operations on 125 KB bitmaps; `cluster init` stops at
  65,536 rows, and a decision takes 1,000 joins. `peer run` on a phone also loads the genesis, which grows with the roster; a visit with a given `Task` does not.
- **Memory at 1,000,000:** `tests/clients/test_fleet_size.py` now lets real Python and Java processes visit simulated gateways at both sizes; [the figures](../../docs/performance.md#phones-that-sleep) differ by under 1%.
  The genesis is the one thing that grows, and only with the roster: loading it peaks at 0.24 MB for 1,000 rows, and at 16 MB for 65,536. A peer directory serves it at `/v1/genesis`, so it stays.
