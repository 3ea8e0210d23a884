# The measurements of release 0.1.0

These tables were half of the manual of `f8d2ba2`. They come from six commits, and compare with targets that no page
introduced, so a user could not find the few figures that help to run a network. The manual now keeps those, and the
full results are here, unchanged. "Above" and file names refer to the pages of that commit.

## Speed

At 1,000 peers with no server, every peer has the labels after **2.6 s** (p99) and uploads **73 KB**
on average. That is 0.55 × the time of Flower, which misses the target of 0.5 ×, and 1.5 × that of a
bare server. The other targets on this workload are met.

### Method

- One process for each peer, with default settings: encryption and fsync are on. 50,000 probes and
  32,000 classes, so a packed vote is V = 93,750 bytes. Bytes are IP bytes; KB is 1,000 bytes.
- Emulated `mobile` links: 20% thin (256 kbit/s up), 50% medium (1 Mbit/s), 30% fast (5 Mbit/s).
- Otherwise idle virtual machines with 32 AMD EPYC cores (family 25) and 125 GiB, on shared hosts;
  Linux 6.18, Python 3.11.7. All peers, the link emulator and the clients share these cores.
- Flower 1.42 and the bare asyncio server have a 1 Gbit/s link, 8 cores of their own and the
  `zstd-delta` codec, with no encryption and no disk. Flower is CPU-bound at 1,000 clients on one
  machine, so the bare server is the floor.
- Times run from the round's start until a client holds the labels. At 1,000 peers, tallynet's
  include 0.3 to 0.5 s in which the harness sends the votes; the baselines do not pay that.
- The three-run comparison is of commit `afcd5e0`. *Single* runs are of `9d43520`, on a second machine
  of the same type, where tests used up to 4 cores during some of them. The seed is 7.
- Every run passed the harness's checks. Runs without faults counted every vote and had no abort.

benchmarks/README.md has the set-up, and
speed.jsonl the figures of every round.

```sh
speed() { python benchmarks/speed.py --harness $HARNESS --tallynet .venv/bin/tallynet --seed 7 "$@"; }
speed --repeats 3
speed --peers 10 100 300
speed --systems tallynet --workload random_votes    # and the others; --rounds 4 for the hints
python benchmarks/plot.py benchmarks/results/speed.jsonl docs/images --commit afcd5e0 9d43520
```

### `keyboard` at 1,000 peers, rounds 3 to 6

p99 time to labels in seconds. The four systems ran alternately; a range spans one run's rounds.

| system | run 1 | run 2 | run 3 | median |
| --- | --- | --- | --- | --- |
| **tallynet** | 2.50–2.65 | 2.62–2.78 | 2.51–3.07 | **2.64** |
| tallynet, baseline commit `d6ff1d6` | 4.18–4.48 | (4.50–4.79) | 4.15–4.24 | 4.24 |
| Flower | (5.46–7.21) | 4.33–5.09 | 4.51–4.90 | 4.80 |
| bare server | 1.72–1.81 | 1.67–1.84 | 1.76–1.86 | 1.78 |

In the runs in parentheses the link emulator fell behind, so the medians leave them out.

| figure | target | measured | result |
| --- | --- | --- | --- |
| p99 time to labels, against Flower | 0.5 × | 0.55 × | **missed** |
| the same, against the bare server | 2 × | 1.48 × | met |
| mean upload | 1 V | 72–74 KB (0.79 V) | met |
| mean upload of thin peers | 0.35 V | 4.4–6.9 KB (0.07 V) | met |
| worst peer, each direction | 5 V | 267 KB up, 327 KB down (3.5 V) | met |
| mean CPU per peer and round | 50 ms | 37–46 ms | met |
| mean PSS | 45 MB | 37.1 MB (mean of the peers' peaks) | met |
| mean idle upload | 50 B/s | 20 B/s | met |

A round is CPU-bound, so tallynet's and Flower's times both depend on the host's other tenants.
journal/decisions/speed.md has the roofline, a round's timeline and what remains of each miss.

### Other cases at 1,000 peers (single runs)

| case | target | measured | result |
| --- | --- | --- | --- |
| `random_votes`, mean upload | 3.75 V | 400–418 KB (4.3–4.5 V); p99 11.1, 9.5 and 9.5 s | **missed** |
| `random_votes`, worst peer | 12 V each way | 1,008 KB up, 1,018 KB down (10.9 V) | met |
| `mass_dropout`, round 1 | no abort; 15 s after the last submit | no abort; 14.3 s; 1,000 votes | met, with little margin |
| `mass_dropout`, round 2 | at most one abort; 30 s | one abort; 22.5 s; 1,000 votes | met |
| `mass_dropout`, round 3 | no abort; 15 s | no abort; 6.6 s; 700 votes | met |
| `proposer_killed`, with half / all votes acknowledged | 5 s more | 2.7 / 2.7 s, after rounds of 2.5 / 2.9 s | met |
| `cell_leader_killed`, the same | 5 s more | 2.8 / 4.0 s, after rounds of 2.6 / 2.7 s | met |
| `wrong_hints`, 4 rounds | 1.5 × the p99 by round 3 | 11.4, 3.1, 2.8 and 2.6 s | met (1.12 ×) |
| `no_hints`, 4 rounds | the same | 30.3, 3.2, 3.3 and 3.0 s | met (1.32 ×) |

The ratios for hints are against 2.47 s, round 3 of `keyboard` on that machine. With seed 1, the rounds
of `mass_dropout` took 12.8, 20.3 and 6.8 s.

### Against the number of peers

`keyboard`, rounds 3 to 6 unless stated. The figures below 1,000 peers are single runs.

| peers | 10 | 100 | 300 | 1,000 |
| --- | --- | --- | --- | --- |
| p99 time to labels, s | 1.77–1.96 | 1.30–1.39 | 1.62–1.76 | 2.50–3.07 |
| the same for Flower | 1.19–1.34 | 1.60–1.85 | 2.12–2.44 | 4.33–5.09 |
| the same for the bare server | 1.09–1.24 | 1.30–1.44 | 1.44–1.54 | 1.67–1.86 |
| mean upload, KB (baselines: 24–25) | 31–35 | 63–66 | 70–73 | 72–74 |
| mean CPU, ms | 36–42 | 35–40 | 36–39 | 37–46 |
| time to acknowledgement, p50, s | 1.14–1.25 | 0.80–0.84 | 0.86–0.93 | 1.22–1.60 |
| time to acknowledgement, p99, s | 1.19–1.30 | 0.85–0.91 | 0.96–1.04 | 1.50–2.06 |
| round 1: p99 time to labels, s | 4.92 | 2.70 | 3.13 | 4.49–4.65 |
| round 1: p99 time to acknowledgement, s | 2.61 | 1.75 | 1.88 | 2.58–2.65 |
| round 1: mean upload, KB | 88 | 132 | 146 | 147 |
| start-up of all peers, s | 4.1 | 4.3 | 12.3 | 25 |
| reading a whole tally, s | 0.3–0.4 | 0.4 | unmeasured | unmeasured |

Round 1 has no previous labels and cold connections. For larger fleets,
multi-host-tests.md has real processes on separate machines, and
sizing.md the simulated growth to 40,000 peers against its targets.

### 500 rounds, and catch-up

One run of `python benchmarks/endurance.py --harness $HARNESS` on commit `52b9bca`: `trained`, 20 peers
and one absent. The machine had heavy other load, so the times are upper bounds. Figures are means
over the peers; endurance.jsonl has every sample.

| round | 50 | 100 | 200 | 300 | 500 |
| --- | --- | --- | --- | --- | --- |
| PSS, MB (worst peer: 38.3) | 36.0 | 36.2 | 36.2 | 36.3 | 37.0 |
| its anonymous part, which other processes do not affect, MB | 35.9 | 36.1 | 36.1 | 36.2 | 36.5 |
| file descriptors (worst peer: 43) | 37.4 | 37.5 | 37.5 | 37.5 | 37.5 |
| database file, MB (the WAL adds at most 4.2) | 0.8 | 2.1 | 2.8 | 3.2 | 4.1 |
| votes, fragments and closed sets, MB | 0.99 | 1.89 | 1.80 | 1.80 | 1.81 |
| labels and decisions, MB | 0.18 | 0.33 | 0.65 | 1.02 | 1.92 |

Disk meets its target: apart from labels and records, the retention bounds it. Memory stays under 45 MB,
and rises by 0.8% from round 50 to round 300. That is mostly free heap, and it follows the drift of this
workload's labels: without the drift, memory stays within 0.3% from round 100 to round 500
(journal). A peer keeps no object for a finished round, only 8 to 24 bytes
for each abort, rebalance, membership change, or run of rounds in which it did not vote.

The peer that missed 500 rounds, on a thin link, serves the newest labels 3.3 s after its process
starts, for 145 KB. Reading all missed labels, one round after another, takes 108 s and 2.1 MB.

## Simulated fleets

### Results (simulated)

Commit `afcd5e0`, seed 0, one run each, on one core of a busy AMD EPYC machine. Every round had the
right labels and no abort, and counted every acknowledged vote.

| target, from 1,000 to 40,000 peers | 1,000 | 40,000 | result |
| --- | ---: | ---: | --- |
| mean upload at most 1.5 × | 62.9 KB | 68.5 KB | met: 1.09 × |
| p99 time to labels at most 2 × | 1.65 s | 2.10 s | met: 1.27 × |
| at most 400 connections on any peer | 165 | 212 | met; 398 with the loss |
| 30% killed mid-round: survivors' p99 at most 15 s | 5.25 s | 7.84 s | met |
| the same for a silent loss | 16.02 s | not run | **missed** |

| round, and options | peers | labels, p50 / p99 | acknowledgement, p99 | upload, mean / worst | download, worst | connections, worst | CPU, mean |
| --- | ---: | ---: | ---: | ---: | ---: | ---: | ---: |
| first | 100 | 2.71 / 2.84 s | 1.70 s | 125 / 526 KB | 284 KB | 99 | 23 ms |
| | 1,000 | 3.24 / 3.29 s | 1.84 s | 138 / 619 KB | 406 KB | 165 | 25 ms |
| | 4,000 | 3.45 / 3.51 s | 2.01 s | 140 / 623 KB | 396 KB | 171 | 29 ms |
| | 40,000 | 3.89 / 3.93 s | 2.08 s | 147 / 679 KB | 616 KB | 212 | 36 ms |
| second, the steady state | 100 | 1.34 / 1.39 s | 0.89 s | 58 / 213 KB | 205 KB | 99 | 15 ms |
| | 300 | 1.50 / 1.56 s | 0.87 s | 62 / 244 KB | 211 KB | 112 | 15 ms |
| | 1,000 | 1.60 / 1.65 s | 0.94 s | 63 / 237 KB | 302 KB | 165 | 19 ms |
| | 40,000 | 2.05 / 2.10 s | 1.07 s | 69 / 262 KB | 477 KB | 212 | 31 ms |
| second, `--churn 1` | 1,000 | 3.11 / 3.16 s | 1.98 s | 67 / 279 KB | 341 KB | 169 | 22 ms |
| second, `--rounds 1 --lose 30` | 1,000 | 4.91 / 5.25 s | 1.40 s | 115 / 364 KB | 419 KB | 195 | 77 ms |
| | 4,000 | 4.73 / 5.06 s | 1.44 s | 119 / 428 KB | 552 KB | 229 | 93 ms |
| | 40,000 | 7.46 / 7.84 s | 1.53 s | 161 / 1,205 KB | 2,238 KB | 398 | 232 ms |
| the same with `--silent` | 1,000 | 15.68 / 16.02 s | 0.94 s | 116 / 415 KB | 486 KB | 240 | 80 ms |
| first, `--rounds 0 --lose 30` | 1,000 | 6.66 / 7.89 s | 2.22 s | 205 / 1,060 KB | 652 KB | 195 | 89 ms |

**Size a real fleet with `--churn`.** The steady state has every peer present. With 1% absent, a round
takes 1.5 s longer: delegates and holders wait for the votes of newly absent peers, and a cell that
lacks a vote closes only when the proposer asks. With `--silent` it takes about 8 s longer, of which
6 s detect the newly absent peers. Churn is simulated only at 1,000 peers.

Every peer also holds the registry, which takes about 16 MB at 40,000 peers.

| peers | a run of two rounds takes |
| ---: | --- |
| 1,000 | 1 minute and 0.8 GB |
| 4,000 | 3 minutes and 2 GB |
| 40,000 | 35 minutes and about 12 GB; 52 minutes and 16 GB if the second has the loss |

### Error

The real processes of performance.md, against the steady state above. Losses and churn
are not calibrated.

| peers | figure | real | simulated | error |
| ---: | --- | ---: | ---: | ---: |
| 100 | p99 time to labels | 1.30–1.39 s | 1.39 s | 0 to +7% |
| 100 | mean upload | 63–66 KB | 58 KB | −7 to −12% |
| 300 | p99 time to labels | 1.62–1.76 s | 1.56 s | −4 to −11% |
| 300 | mean upload | 70–73 KB | 62 KB | −12 to −15% |
| 1,000 | mean upload | 72–74 KB | 63 KB | −13 to −15% |
| 1,000 | worst upload / download | 267 / 327 KB | 237 / 302 KB | −11 / −8% |
| 1,000 | p99 time to labels | 2.50–3.07 s | 1.65 s | −34 to −46% |
| 1,000 | CPU per peer | 37–46 ms | 19 ms | −49 to −59% |

Bytes are up to 15% too low. **Times are a lower bound**, confirmed only up to 300 peers. The 1,000 real
processes shared 32 cores with the load generator, while each simulated peer has its own. For devices
that are slower than the host, raise `--cpu-scale`.

### Model

| part | model | not modelled |
| --- | --- | --- |
| links | one FIFO queue in each direction; a packet is delayed by both access links | queue limits, packet loss, fairness between connections, NAT |
| TCP | 52 B of headers per segment of 1,448 B; one ACK per two segments of a frame; slow start from 10 segments | retransmissions, congestion avoidance |
| Noise | the real encoding of each frame, plus 18 B per record; a handshake takes 2 round trips and 719 B | |
| connections | opened as in the runtime; above 400, the longest idle ones are closed | the cost of closing |
| failures | a reset after one link delay; with `--silent`, 4 s for a dial and 15 s for unacknowledged data | restarts, partitions |
| CPU | one core per peer. Protocol code and message encoding are timed as they run. The runtime adds 40 µs per wake-up, 25 µs per frame on each side, 0.4 ms per commit, 0.75 ms per handshake and 1 ms per HTTP request. | message decoding, garbage collection, training |
| disk | a constant fsync time | throughput |

These approximations make a large fleet fit one process:

- **Votes come from a pool.** Peer *i* submits vote *i* modulo `--vote-pool`. A partial tally of
  more voters than that has too few distinct entries, so its bytes are understated.
- **Pure functions run once.** Peers share the results of the vote codec, the erasure encoder,
  digests, the encoded proposal, the layout and the task graph. Each peer is charged the time of the first call. Tallies
  are counted, encoded and merged in full, and no payload is scaled.
- **Receivers get the sender's message objects**, and equal disk rows are one object.
- **Votes and fragments are deleted** once their round is final.
- **Link hints are exact**, and uplink samples and background repair are off. No peer is enrolled or
  removed. A sleeping peer keeps its process, and loses its connections.

CPU time is the thread's own, so waiting for a core does not count. A busy host or a large heap still
inflates it, by up to about 2 ×. That has little effect: at 1,000 peers, the steady p99 is 1.61 s with
`--cpu-scale 0` and 1.78 s with 4. journal/decisions/scale.md lists the costs that grow
with the fleet.

## Fault simulator

`tallynet simulate --seed 1080000 --count 40000` on commit `afcd5e0`:

| figure | value |
| --- | --- |
| failed seeds | 0 of 40,000 |
| peers (simulated) | 1 to 299 |
| final rounds (simulated) | 150,458 |
| rarest branch | `ABORTED_FOR_TALLY_TIMEOUT`, 101 times |
| branches that never ran | `PROPOSAL_REFUSED`, `SLICE_UNDECODABLE`, which need a faulty peer |

None of these seeds had been run before. Other ranges have shown a liveness bug in about one of
25,000 new seeds. Those are fixed, but more may remain.

## Faults on one machine

All runs are of commit `afcd5e0`. The 1,000-peer runs had a 32-core machine; the others had 8 cores,
which up to six of the small runs shared. So they show correctness, and not speed.

| workloads | peers | seeds | passed | worst p99 from the last vote, s |
| --- | --- | --- | --- | --- |
| `mass_dropout`, `partition_heal`, `below_quorum`, `crash_recovery`, `churn` | 1,000 | 1 | 5 of 5 | 68 |
| the same | 250 | 1 to 3 | 15 of 15 | 63 |
| the same, and the nine of `benchmarks/workloads/` | 50 | 1 to 3 | 42 of 42 | 64 |
| the same | 5 | 1 to 3 | 42 of 42 | 59 |

The times include the faults themselves, such as a partition that stops the round. The link emulator
fell behind only in `crash_recovery` at 1,000 peers, which affects its times and not its checks.

### Limits

- When a partition heals during a tally, some votes are rebuilt more than once. At 1,000 peers that
  costs tens of seconds, and single peers have downloaded up to 37 MB in such a round.
- With 5 peers and incompressible votes, an abort and the carry-over across a 256 kbit/s link take
  about a minute.

## Separate machines and the soak

The runs below used AMD EPYC virtual machines with 4 GiB a core. Traffic between machines passes through
tunnels that use their cores, and processor speed can differ between machines by a factor of 2. Each figure
is from one run.

### Faults: 240 peers on 12 machines

Commit `afcd5e0`, with the commands above: 24 learners, 12 joins, 12 removals and the bridge. Three sites
have four 3-core machines each, with round trips of 70, 120 and 160 ms between them. The median round takes
3.4 s, of which 2 s are the clients' random delay.

**No violation in 157 rounds and 376,075 requests.**

| fault, in order | longest time between final rounds | result |
| --- | ---: | --- |
| Power loss in one site, for 35 s | 10.4 s | The other two sites continue. |
| Power loss on all machines, for 10 s | 28.0 s | The open round is final with 238 votes. |
| A full disk on one machine, for 55 s | 5.0 s | Its peers acknowledge nothing, report `storage_error`, and recover. |
| One site cut off, for 55 s | 15.3 s | The other two continue; the site finalizes nothing. |
| One site's outgoing packets lost, for 55 s | 13.9 s | The same. |
| One clock an hour ahead and one behind, for 35 s | under 5 s | No effect. |
| One site paused, for 25 s | 11.1 s | Four rounds are final during the pause. |
| Power loss on five machines; after 347 s one is replaced, with empty disks | 367.9 s | No round is final below the quorum. Rounds resume 14 s after the replacement starts. |
| Power loss and empty disks on three machines | 52.2 s | One abort. All 223 votes that the aborted attempt had acknowledged are counted. The last vote came after 49 s, from a wiped learner that first trained on all earlier rounds. |

A power loss discards unsynced writes. Each time covers the fault, the restart and the recovery. Wipes and
removals took the disks of 72 peers, or 30%, and the last 100 tallies were all readable afterwards.

### Soak

Commit `afcd5e0`, one machine for each run. Until round 300, a random fault starts every 6 s on average,
and faults overlap:

| fault | duration |
| --- | --- |
| SIGKILL to up to a quarter of the peers, the proposer, a cell leader, or all peers | 1 to 10 s |
| SIGKILL to two thirds of a cell, if there is another cell | 11 to 20 s |
| SIGSTOP to up to an eighth of the peers | 1 to 10 s |
| A fifth of the peers cut off, in both directions or one | 3 to 20 s |
| SIGKILL to a learner | until it has restarted |

In addition, one peer at a time is wiped or rolled back, up to 15% of them in 100 rounds.

**No violation in any run.**

| options of `create` | rounds | requests | kills / pauses of a peer | wipes / rollbacks | aborts | longest round |
| --- | ---: | ---: | ---: | ---: | ---: | ---: |
| as above | 345 | 183,336 | 296 / 76 | 10 / 10 | 0 | 30.8 s |
| `--seed 2 --holders-per-cell 24` | 339 | 188,151 | 649 / 104 | 12 / 11 | 2 | 37.9 s |
| `--seed 3 --peers 20 --learners 4 --changes 2` | 349 | 62,925 | 125 / 24 | 5 / 3 | 0 | 34.0 s |

A seed fixes the votes and the roles, but not the timing, so a run does not repeat exactly.

### Scale: 4,000 peers on 16 machines

Commit `62b9cc1`. Each machine has 8 cores and 250 peer processes, with no added delay. All peers were
ready 42 s after the start, and a machine then used at most 8.8 GiB. 2 s into round 5, 1,200 random peers
got SIGKILL.

```sh
python -m benchmarks.hosts.create OUT --hosts HOST... --peers 4000
# On each host; then read back and check as above
tallynet cluster start SHARE
python -m benchmarks.hosts.load SHARE HISTORY --start-time $START --round-interval 30 --vote-spread 2 \
    --last-round 6 --tally-probability 0 --request-timeout 30 &
python -m benchmarks.hosts.kill SHARE HISTORY --time $((START + 122)) --percent 30
```

**No violation in 259,499 requests, and no abort.**

| round | participants | acknowledgement, p99 | labels, p50 / p99 / max | upload, mean / max | download, max | CPU, mean | connections, max |
| --- | ---: | ---: | ---: | ---: | ---: | ---: | ---: |
| 1, no previous labels | 4,000 | 4.0 s | 5.3 / 5.6 / 5.7 s | 249 / 736 KB | 593 KB | 146 ms | 190 |
| 2 | 4,000 | 2.3 s | 1.3 / 1.7 / 1.8 s | 122 / 254 KB | 426 KB | 151 ms | 244 |
| 3 | 4,000 | 2.5 s | 1.2 / 1.4 / 1.5 s | 119 / 336 KB | 420 KB | 107 ms | 256 |
| 4 | 4,000 | 3.2 s | 1.1 / 1.4 / 1.4 s | 119 / 334 KB | 434 KB | 111 ms | 256 |
| 5, 30% killed | 3,471 | 3.6 s | 6.5 / 6.7 / 6.7 s | 174 / 1,005 KB | 911 KB | 176 ms | 222 |
| 6 | 2,800 | 3.2 s | 3.3 / 3.4 / 3.4 s | 152 / 346 KB | 462 KB | 98 ms | 285 |

An acknowledgement is timed from the peer's own submission, and labels from the last participant's. The
submissions of a round spread over 3 to 5.5 s. The other columns come from `/metrics`, read before each
vote and after its labels. Bytes are TCP payload, without IP and TCP headers. CPU includes the peer's
answers to the load generator. A peak of connections between two readings would be missed.

## Phones behind NAT

`benchmarks/nat.py --peers 300` runs real peers behind an nftables firewall with source NAT, on one shared
32-core Linux machine with no rate limits. With 50,000 probes and votes that differ from a common vector in
up to 20% of the probes, a round after the first two costs a peer at most this TCP payload (one run each):

| outbound-only | group | sent KB, mean / max | received KB, mean / max | connections, mean / max |
| --- | --- | --- | --- | --- |
| none | all 300 | 55 / 88 | 55 / 201 | 102 / 150 |
| 70% | the 90 others | 299 / 345 | 330 / 715 | 163 / 299 |
| 70% | the phones whose address is fixed | 18 / 19 | 5 / 5 | 32 / 33 |

| event | effect |
| --- | --- |
| A phone's local or public address changes mid-round, before it votes | Its vote counts in the same round, which takes 4 to 10 s instead of 2 s. |
| The firewall silently forgets idle connections between rounds (`--peers 100 --idle-seconds 45`) | Every vote counts, with no abort. A round takes 7 s, and a phone sends about 35 KB, because it uploads twice. |

A phone notices a new public address only when it sends, which it does at least every 10 s. A round in
which all others have voted does not wait that long for it; the phone then counts from the next round.

## Phones that sleep

Simulated rounds per day, from `benchmarks/daily_cycle.py`: the real protocol with 20 peers, of which the
servers are always online and vote. A phone comes online once a day, with a standard deviation of 1 hour,
and each device trains for 10 minutes before it votes, so the limit is 144. Ranges cover 3 seeds of one day.

| `--servers` | `--phones` | `--online-hours` | `--zones` (time zones) | hours with a quorum online | rounds per day (simulated) |
| --- | --- | --- | --- | --- | --- |
| 4 | 16 | 8 | 1 | 8.1 | 47 |
| 4 | 16 | 4 | 1 | 4.1 | 23 to 24 |
| 4 | 16 | 8 | 4 | 0.6 to 0.9 | 3 to 5 |
| 4 | 16 | 18 | 4 | 24 | 140 |
| 12 | 8 | 8 | 4 | 24 | 141 |

The third fleet has 47% of its peers online on average, and reaches a quorum only because it is small
enough to fluctuate.

## Membership batches

One run each, on 32 cores at a load average of 160. 70% of the joining devices are outbound-only, and the proposer is
killed as they start.

| `benchmarks/` | step | result |
| --- | --- | --- |
| `membership_processes.py` | `sign`, `revoke` and `submit` for 10,000 devices | about 2 s each; `install` takes 0.7 s |
| | 250 real peers join 50 | 38 s from their start to a final round with all of them |
| | 10,000 removals on those 300 peers | 74 s to a final round without them; rounds continued, with no abort |
| `membership_simulated.py --joins 4000` | 4,000 peers join 500 (simulated, no rate limits) | 35 s and 4 decisions; a peer sends 0.55 MB on average and 9.6 MB at most |
| | they are removed, and the proposer is killed again | 4 s and 1 decision; 0.29 MB on average and 3.5 MB at most |

Every peer downloads and verifies every change once: about 130 bytes a join, 70 bytes a removal, and 0.1 ms
of CPU each. `submit` takes about 80,000 removals at a time.

## Learning

All figures on this page are from a shared, busy AMD EPYC machine with Linux and Python 3.11.

Top-1 accuracy on held-out text, in percent. Parameters were chosen on seed 1.

| test | examples |
| --- | --- |
| global | 10,000 of all phones; the mean over the phones' models |
| own | 2,000 of each phone |
| smallest | own text in the smallest language, of the phones whose first language it is |
| slang | own examples whose target is slang |

### 1,000 real peers

`python benchmarks/learning_fleet.py --seed 11` runs 1,000 peer processes for 10 rounds on loopback,
in under 75 GB of memory. A tenth of each phone's text arrives per round, unless `--static-text` is
given. The learners share 16 worker processes, and each uses its own peer's HTTP API. The run fails
unless all 1,000 votes are counted in every round and every peer's labels equal an in-process tally.
"Gap" is the share of the distance from local-only to centralized training that is closed. Uploads
are TCP payload, without IP headers; KB is 1,000 bytes. Each column is one run per setting, of commit
`324a1d7`. At 50 peers, later commits have equal accuracies and upload 22% more in round 1 and
6% more in round 10.

| figure | target | seed 11 | seed 12 |
| --- | --- | --- | --- |
| gap with fixed probes (the default): global, own | 75% each | 82, 79 | 82, 84 |
| gap with the best setting (`--rotation-percent 100 --static-text`) | 90% each | 92, 97 | not run |
| smallest gain of a language over local-only, points | 0 | 2.1 | 1.5 |
| slang, share of local-only accuracy | 90% | 92 | 92 |
| mean upload per round in rounds 2 to 10, KB | 93.75 | 46 to 58 | 45 to 57 |
| mean upload in round 1, KB | | 126 | 124 |
| mean upload of all 10 rounds, share of plain FedAvg's 516 KB | 25% | 11 | |
| accuracy: global, own | plain FedAvg's 16.3, 16.2 | 18.5, 19.7 | |

FedAvg's upload is its changed rows as float16, without indices or headers. The default demo, with
24 phones, keeps 96% of the slang accuracy (80.8 against 84.4).

### Other settings and the baselines

These runs start no peers: one process computes the exact tally for 1,000 phones with static text.
With fixed probes and with 100% rotation, their accuracies equal those of the real runs to 0.01
points. Rows are means of seeds 11 to 13 after 10 rounds, and gaps are ranges over those seeds; FedAvg
is seed 11 alone.

```sh
python benchmarks/learning_next_word.py --seed 11 ARGUMENTS
```

| training | ARGUMENTS | global | own | smallest | slang | gap, global | gap, own |
| --- | --- | --- | --- | --- | --- | --- | --- |
| local only | `baselines` | 6.9 | 15.8 | 17.4 | 85.1 | | |
| **voting (default)** | `count` | **19.2** | **20.5** | **19.1** | **78.4** | **82** | **79–84** |
| voting, 10% rotation | `count --rotation-percent 10` | 19.9 | 21.0 | 19.5 | 78.2 | 87 | 87–92 |
| voting, 100% rotation | `count --rotation-percent 100` | 20.6 | 21.6 | 20.4 | 77.9 | 91–92 | 97–102 |
| voting on every probe | `count --vote-on-every-probe` | 10.6 | 15.9 | 16.6 | 80.5 | 23–27 | 0–5 |
| centralized | `baselines` | 21.8 | 21.6 | 20.3 | 0.0 | | |
| FedAvg, neural embeddings | `fedavg` | 16.3 | 16.2 | 0.0 | 0.0 | | |
| FedAvg, row-wise | `fedavg --row-wise` | 19.6 | 19.4 | 5.8 | 0.0 | | |

The own-text gap can exceed 100 because the centralized model learns no slang.

If one language is absent for three rounds (`absent`; `absent --language B`), none of its probes
gets a word of another language. Its phones lose 0.4 to 0.6 points from those rounds' labels, stay
above local-only, and regain all of it in the first round in which they vote.

A round of the count model costs 0.056 core-s and 14 MB on the median phone, and 0.074 core-s and
18 MB on the largest (`python benchmarks/learning_cost.py`; the targets are 0.1 core-s and 20 MB).
This covers the fit, the vote and distillation, and excludes the interpreter and its imports.

### Probe rotation

With `--rotation-percent P` (of `demo` and `learn build`), each round replaces P% of the probes with
the next ones of a shared pool. The selection depends only on the round number.

It improves accuracy, and 10% stays within the upload target. It is off by default because the count
model keeps a label for every probe that it has seen: at 10%, the largest phone needs 24 MB by round
10 (`learning_cost.py --rotation-percent 10`), and more until the pool is exhausted.

| P | text | global / own accuracy | mean / largest upload in rounds 2 to 10, KB |
| --- | --- | --- | --- |
| 0 | growing | 18.5 / 19.7 | 50 / 563 |
| 10 | growing | 19.0 / 20.0 | 55 / 655 |
| 100 | static | 19.9 / 20.8 | 102 / 776 |

Each row is one run of `learning_fleet.py --seed 11 --rotation-percent P`, the last with
`--static-text`.

### Real text

`python benchmarks/learning_text.py OUTPUT_DIRECTORY` runs 70 real peers and `tallynet learn train` for 10
rounds on Debian's `fortunes` and `fortunes-{cs,de,es,it,pl,ru}`, the quotation collections of those
packages' authors. There are 10 peers per language, 1.04 million private examples, 32,000 words and
50,000 probes. Accuracy counts the 79% of the test words that are in the vocabulary.

| training | global | own | en | cs | de | es | it | pl | ru |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| local only | 1.4 | 11.0 | 12.3 | 9.4 | 11.1 | 15.4 | 10.6 | 9.0 | 9.0 |
| voting | 7.3 | 11.7 | 13.2 | 10.2 | 11.7 | 15.7 | 11.2 | 9.4 | 10.1 |
| voting, `--rotation-percent 100` | 8.0 | 11.8 | 13.3 | 10.4 | 11.8 | 15.9 | 11.5 | 9.8 | 10.3 |
| centralized | 11.1 | 11.2 | 13.8 | 9.8 | 10.9 | 14.5 | 10.8 | 8.3 | 10.0 |

The same command leaves out each language in turn, with an in-process tally. A language *has* a word
that it uses at least a tenth as often as any other language; its probes are those of which only it
has both words; a label is *foreign* if it does not have that word.

| absent language | en | cs | de | es | it | pl | ru |
| --- | --- | --- | --- | --- | --- | --- | --- |
| its probes with a foreign label while present, % | 0.2 | 0.7 | 0.3 | 0.1 | 0.3 | 1.7 | 0.0 |
| the same while absent | 1.6 | 0.8 | 0.2 | 1.7 | 1.0 | 1.5 | 0.0 |
| its phones' accuracy after distilling the missed rounds | 13.0 | 10.1 | 11.7 | 15.8 | 11.2 | 9.4 | 10.1 |

One round after they vote again, their accuracy is that of the "voting" row.

### Other classifiers

`python benchmarks/learning_tabular.py NAME` uses the data sets that scikit-learn ships (the UCI
Breast Cancer Wisconsin and optical digits data), 10 rounds and the in-process tally. Values are
mean test accuracies over seeds 100 to 119 (PyTorch: `--seeds 5`).

| NAME | peers | alone | voting | voting on every probe |
| --- | --- | --- | --- | --- |
| `breast-cancer` | 5 decision trees, 17 private rows each, 370 probes | 0.873 | 0.900 | 0.902 |
| `digits` | 10 logistic regressions, 2 classes each, 700 probes | 0.198 | 0.910 | 0.390 |
| `digits-torch` | the same split, with a PyTorch perceptron | 0.197 | 0.896 | 0.389 |

## The bridge

The neural model on the synthetic corpus and tests of learning.md: top-1 accuracy in
percent after 10 rounds with 100 phones, as the mean of seeds 11 and 12. Parameters were chosen on
seed 1. No peers run: the tally is computed in one process. KB are one phone's encoded votes and
labels over all 10 rounds, without the protocol's own traffic. FedAvg sends changed rows as float16,
uncompressed, and is not tuned. In every row, a phone keeps its private counts beside the embeddings.

```sh
python benchmarks/learning_bridge.py --seed 11 ARGUMENTS
```

| training | ARGUMENTS | global | own | smallest | slang | KB up | KB down |
| --- | --- | --- | --- | --- | --- | --- | --- |
| local only | `baselines` | 6.5 | 15.0 | 18.9 | 78.4 |  | |
| centralized embeddings | `baselines` | 18.0 | 19.4 | 19.3 | 77.8 |  | |
| **50,000 probes** | `votes` | 17.8 | 19.0 | 19.1 | 78.7 | 122 | 60 |
| with the bridge | `votes --bridge-period 1` | 18.2 | 19.4 | 19.4 | 78.5 | 211 | 924 |
| 10,000 probes | `votes --probes 10000` | 16.1 | 17.5 | 19.1 | 79.6 | 35 | 12 |
| 2,000 probes | `votes --probes 2000` | 13.0 | 16.0 | 19.0 | 81.8 | 12 | 3 |
| with the bridge | `votes --probes 2000 --bridge-period 1` | 15.8 | 17.4 | 19.3 | 79.6 | 115 | 832 |
| with a budget of 2 KB | `votes --probes 2000 --bridge-period 1 --bridge-budget 2000` | 15.5 | 17.1 | 19.3 | 79.9 | 31 | 288 |
| probes in one language | `votes --probes 10000 --probe-language A` | 10.3 | 16.8 | 19.0 | 80.7 | 29 | 10 |
| with the bridge | `votes --probes 10000 --probe-language A --bridge-period 1` | 13.8 | 17.9 | 19.4 | 79.7 | 128 | 844 |
| FedAvg | `fedavg` | 16.3 | 18.3 | 18.1 | 78.3 | 5,194 | 56,142 |
| FedAvg, row-wise | `fedavg --row-wise` | 18.0 | 19.6 | 19.2 | 77.8 | 5,194 | 56,142 |

With 50,000 probes and no bridge, the model keeps 99.5 to 101% of its local-only slang accuracy, and
no language is below local-only; the least gain is 0.03 points. The smallest language has only 2
phones, so its figures are noisy.

`python benchmarks/learning_bridge_digits.py` runs 10 PyTorch perceptrons on scikit-learn's digits,
with 2 classes each. These are means of seeds 100 to 104:

| probes | accuracy, votes alone | with the bridge | KB up / down, votes alone | with the bridge |
| --- | --- | --- | --- | --- |
| 20 | 0.589 | 0.648 | 0.1 / 0.1 | 26 / 16 |
| 700 | 0.896 | 0.915 | 0.7 / 0.5 | 31 / 24 |
