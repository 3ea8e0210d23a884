# The training loop and the demo

## Checkpoints

A pickle of the learner would spare users two methods, but it breaks when a class is renamed, and
would restore old private data over new. The state is therefore a mapping of arrays in an `.npz`
file. `FeatureLearner` stores only the latest labels and fits again, so a user's model still needs
only two methods. The loop writes a checkpoint for round 0, so a failed first distillation can be
rolled back, and an unwritable path fails before the first vote.

## Processes

One learner process per peer doubles the process count, but one process for all learners would see
all private text. With 24 phones on 2 cores, on a machine with other load, the demo took 30, 35, 36
and 39 s when installed with pip, and 50 s from a checkout with bytecode caching disabled, where
starting the peers took 18 s and not 6 s.

With static text the count model's accuracy is constant after round 1, so the demo's phones type an
equal share of their text per round. The last round's accuracy equals that of static text: 100 real
peers and the in-process tally both give 17.57, 19.05, 17.34 and 76.66 on seed 11.

## Killing mid-round

The first version killed 30% of the phones at the first acknowledged vote of the round. The report's
charts showed that this was too late: with the kill in round 5, that round had 24 of 24 participants
and its usual 0.5 s, and round 6 had 17 and took 3.5 s. Rounds on loopback are short, so all
votes were admitted before the kill took effect. Now one of the phones withholds its vote until it
is killed. The round waits for it, so the kill is always inside the round, and the test asserts the
lower participant count. The same command then gave 23 participants and 2.2 s in round 5: the votes
of the other six killed phones were counted, and no attempt was aborted.

## Cutting the network without root

| option | why not |
| --- | --- |
| firewall rules in a user namespace | needs unprivileged namespaces, which containers often forbid, and more programs |
| SIGSTOP | a pause: the minority does not run, so it cannot show that it finalizes nothing |
| a fault switch in the peer | test code in the product, and the transport would not be exercised |
| **a TCP proxy per peer** | chosen; it needed only `listen_port` in `peer.json` |

Only the proxy was built. It holds bytes and does not reset connections: a real partition is silent,
and the stale messages that arrive after the heal are the retransmissions that must not count twice.
The proxy's kernel still acknowledges segments, so the peers' `TCP_USER_TIMEOUT` does not fire; they
detect the cut by their own timeouts.

With two faults in one run, the withholding phone could still be restarting when its next fault round
began, and the round would not wait for it. So all learners now wait before a fault round until all
have completed the previous one. That also removed the restart flag and the re-reporting of a round.

Eight runs with 4 to 60 peers and both faults, in either order and in adjacent rounds, passed both
audits with no aborted attempt. The slowest phone of a partitioned round had its labels after 7 to
16 s, on a busy machine.

## Errors that named the wrong thing

- If a peer died before its learner started, the learner failed first and the error named it. The
  supervisor now checks the peers before it reports a learner.
- A peer's start-up error named its log through the temporary cluster directory, which was already
  deleted when the message appeared. Errors now name the output directory.
