# One black-box harness

All timings are from a machine that had other load.

## Problem

The published figures came from a harness outside the repository, and `benchmarks/hosts` was a second one with its own
checker. Neither could run 40,000 peers.

## Choices

- **One driver for a host's share of the peers.** One machine is the case of one host, with the link emulator. Hosts exchange
  nothing: a round starts when the host's peers have the previous labels, and not before its time on a schedule. The soak became
  a workload. It lost its one-way partitions, which the emulator lacked; they are [back](weakened-checks.md).
- **Votes are a pure function of round, peers and probes**, so the checker can generate any part again. Above 2,200 peers it counts
  only the tally rows that were read. Rejected: each host records a partial tally (about 60 MB at 40,000 peers, calculated), or
  a linear fingerprint of each vote (small, but a second mechanism beside the full count).
- **Which of a peer's vectors was counted.** One harness solved for it by least squares; the other gave every vote an identifier
  on probe 0, which limits a run to 8,000 peers. Now only the unusual vectors have one, in the first 8 probes.
- **Size.** Participants are stored as differences, repeated status polls are dropped, and three hosts in turn save a round's
  labels. One host with 250 peers and 6 rounds wrote 142 KB, so 160 would write 23 MB. Loading and checking a synthetic history
  of 40,000 peers and 6 rounds took 33 s. Deriving one host's share of that network took 8 s.
- **A mistake:** the driver first waited for a joining peer's labels. That peer waited for the round that the driver held up,
  so two rounds of a soak took 69 and 80 s. A peer now counts as affected until it has joined.
- **A mistake:** a rule said that a round is final every 90 s, but workloads delay their votes by 60 s. It now counts from the
  last submit.
- **A mistake:** `carry_over` first forced its abort by killing two thirds of a cell. It passed at 40 peers, but at most sizes
  that leaves too few fragments to rebuild a vote. A join below the quorum now forces the abort, and costs no holder.

- **The sleeping fleet is a workload with its own driver**, a subclass that replaces the rounds with sessions. It has no client,
  cluster, history or checker of its own, and needed one exception in the rules: its rounds may end without a quorum online.
  For six settings of 30 to 1,000 peers, every session and every time of the ideal server equals the outside harness's.
- **Mutations run on any saved history**, not only a sleeping fleet's. Those of a tally rewrite every reply of the round, so that
  only the sum can show them. All 19 are detected in a real run of 30 devices that are online 92% of the time.
- **`cell_outage` beside `carry_over`.** A join needs the operator's key, so `--secret` could not run `carry_over`. Lost holders
  need none, if they return within the 60 s that a cell waits for a vote; only a third of the peers are holders, so that three
  fifths of them leave the fleet its quorum. The rule `abort_not_exercised` had accepted a running voter, which submits again by
  itself and proves nothing. It now needs one that is down from the next attempt's first reply until the round is final.
- **Key orders are signed in advance, and permissions when they are needed**: one command for each round and peer is too slow. The
  key sequence is checked as a function of the height, which needs no clock.
- **Two kinds of damage.** A random block may be unused, so a peer need not report it. Flipped bits in rows must be reported.
- **`nat.py` and `endurance.py` subclass the driver.** `nat.py` runs ten hosts in its namespaces, so a tenth of the peers roam, not
  one. Rejected: one driver that enters the namespaces, which needs a hook in the client, the processes and the roster.
  **A mistake:** the absent peer of `endurance.py` kept one waiting request for each missed round, and so fetched all labels at once.
  `membership_processes.py` stays apart: it signs 10,000 requests in one command, where the harness runs three for each join.
  `daily_cycle.py` and `membership_simulated.py` run the simulator, and share nothing with the harness.

The two harnesses agree: `live_fleet` at 30 peers, run side by side, took 3.9, 1.2 and 5.6 s here and 4.0, 1.1 and 6.2 s there.
The checks can fail: release 0.1.0 fails the `repair` workload, whose second round stalls, and `tests/harness/` breaks each rule in a synthetic history.

A sleeping fleet of 60 peers finished none of the ideal server's 4 rounds and broke no other rule; that needs intermittent peers.
`cell_outage` on two hosts of one machine carried all 23 votes of its aborted attempt, 4 of them of offline voters.

## CI time

The tests take about 865 core-seconds, of which no test has over 21; the cores were already 89% busy. Three changes: the model
checks run beside the tests at the lowest priority; one collection compiles the modules, which took each of five workers 10 s;
and the PyTorch checkpoints share a running network (21 core-seconds). Side by side, on 2 cores each, `.ci/run` took 693 s with
them and 735 s without. One after the other, under different loads, it took 676 and 662 s, so the gain is within the noise.

Not done: a stored seed for each seeded bug would shorten their 56 core-seconds, but only until the protocol changes. Pausing between the
rounds of `run_rounds_until` would let a join take the path of an idle network, and so test less.
