# vote-150: a forwarder can replay a tunnel frame

Superseded by [the ledger](../decisions/ledger.md).

- **Found by:** a developer, a model, who compared the tunnels with the promise that traffic cannot be replayed. It is open.
- **Symptom:** A server accepts the same `TunnelFrame` twice. That takes a registered peer with a modified program, since Noise protects each hop
  against all others.
- **Cause:** The cipher has no nonce, so that the transport recognizes a repeat that is still in transit.
- **Effect:** A replay equals a late duplicate, which the protocol tolerates. The height, the voter and the chain tag are inside the ciphertext. A
  replayed request costs the holder another encrypted answer. Any replayed frame, also one of an earlier height, can make its sender the tunnel's
  route, and a stopped holder appear to run. That delays the cell, and the sender can drop what it should forward. A forged `RouteReply` can do the same.
- **Not tried:** A counter in each frame. A restarted server has forgotten the last one, so each tunnel would need a handshake, and the transport
  could no longer drop repeats. That is a new wire format, and a peer that lies could still stall a round. `docs/security.md` states the limit.
- **Tests:** `test_replayed_frame_is_refused` in `tests/protocol/test_tunnel_security.py` is expected to fail.
  `test_replayed_tunnel_frames_change_no_result` in `tests/simulation/test_tunnels.py` replays each frame of a carry-over three times.

## Closed by the [ledger](../decisions/ledger.md)

Tunnels are deleted, so no peer forwards a frame.
