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
