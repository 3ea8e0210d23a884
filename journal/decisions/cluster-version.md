# The cluster version is a setting, and a poll tells who speaks the next one

- **Problem:** Two releases refused each other at the preamble, and the first commit of a new release raised the database's format. So an upgrade stopped every peer, and had no way back.
- **Decision:** `Settings.cluster_version` changes by a [settings order](orders.md), so each round has one version, and the genesis of a new network has the newest. The preamble has the release's range, and
  the handshake the chain's version. The database's header follows the chain. The field `Decision.cluster_version`, reserved for this, was not needed.
- **The range is a count and a version,** in the two bytes of the old wire version. With one version the bytes are the old ones, so 0.2.0 still names the difference correctly.
- **Who speaks the next version?** A release speaks two, so one bit for each peer says all.

  | option | why not, or why |
  | --- | --- |
  | The asked peer dials every server, and reads the preambles | N handshakes at one peer, and it misses the outbound-only peers, which can be most of a decision's quorum. |
  | Heartbeats | Their reports start empty at each height, so rounds under 10 s would never complete a view. They would also cost bytes forever. |
  | **The evidence of a poll** | It uses the relay tree, includes every acceptor, and is fresh. The field is absent outside an upgrade, so a normal round has no byte more. |

- **The `Final` that applies the order waits for one complete poll** that began after its tally, and leaves the order pending if an acceptor is silent ([operator-21](../bugs/operator-21-rolled-back-server-exits.md)). The first design had only the command check, and an old peer exit as soon as the order was recorded.
  But the operator's ledger resubmits unfinished orders with any later one, so a forgotten upgrade order could have stopped a whole network that was rolled back. Now it is refused, with the peers' names.
- **Acceptors of the old release do not refuse that `Final`.** A proposal that some have accepted is adopted by every later ballot, so a refusal would block the network just as an exit does, without a message.
- **A peer exits only on an authenticated word,** its own chain or its own database. The cleartext preamble alone would let anyone who can connect stop a server. So the handshake now runs between different versions, with the initiator's preamble as its prologue.
- **A peer that is too old dials up to 16 servers before it exits.** One that finds a later format in its database would otherwise leave no trace but silence.
- **No connection is closed when the version rises.** An old peer fails to decode the first new message, dials again, and is told.
- **Not covered:** a peer that is stopped after its answer to that poll, while the `Final` is being accepted. No protocol can cover that; `cluster versions` after the stop tells.
