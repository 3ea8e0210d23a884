# disk-9: losing most always-on disks stopped the network for good

## Found

The documents admitted it. A model tester showed it with 2 of 3 servers, with the only server, and with 2 of 2.

## Cause

The survivors cannot know whether the lost disks had decided more, and nothing let the operator accept that risk.

## Fix

`tallynet cluster recover` signs an order for one height and one server. That server runs an ordinary ballot in which every remaining
server must answer, and any status counts. It adopts an accepted proposal, so nothing that a survivor knows is lost. Otherwise it proposes an abort
that removes the lost peers and names the processes that answered, which are then fresh. The command repeats this until a poll finds an ordinary quorum.

- Writing the decision offline into one database was simpler, but it would ignore an accepted proposal, and could not make wiped peers fresh.
- At first every decision confirmed the processes that it names. Wiped peers then counted again without a `FreshnessReply`, which
  a test of removals rightly did not expect. Only a recovery does so now.
- A restored chain can predate a key rotation. The first decision then applies the key orders, and the second the removals.
- A wiped peer copied fragments only once it was `ready`, 6 s after its proof, so wiping the second of two servers in that time lost a tally.
  It now begins at the proof (`test_wiped_peer_copies_its_fragments_while_it_waits_for_the_next_attempt`).
- A recovery at a gap in the chain abandons the rows behind the gap. They are discarded, or they would pass for those of the new heights.

## What remains

A tally is lost with the disks of all its holders: a server's own vote is then on no disk. That is so with one server. Labels and records come back from the phones. `test_tally_survives_the_disk_of_the_only_server` is expected to fail.
A recovery also needs the labels of the last final round on some peer.

## Cost

A recovery can decide rounds again. It says so, and needs `--after-round`.

## Test

`tests/operations/test_restores.py`, `test_lost_servers.py` and `tests/runtime/test_recovery_route.py`.

## Reproduction

The script had no step of the operator, and now runs `cluster recover` if the peers are not ready after 40 s. Two variants then
pass; that with one server still fails, for the tally above. `test_labels_and_tally_survive_two_of_three_disks` runs the first.

## The only server

No protocol survives the loss of an only copy, so the test that expected it is deleted. `cluster init` and removals now refuse to leave several
peers with one server, unless `--allow-single-server` is given ([ops-300](ops-300-refused-batch-removes-the-servers.md)). A minimum of four servers
was considered, but it would refuse the three-peer networks of the manual, whose data survives one lost disk.
