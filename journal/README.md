# Journal

Each file records one design decision or one bug: the problem, the options with their numbers, and what failed.
An entry describes the code of its time. If a later one replaces it, it has a line that begins with
`Superseded by`, which this index repeats. `scripts/index-journal` writes this page.

## Decisions

- [The tolerated loss while servers are absent](decisions/absent-servers.md)
- [Keyboards abstain below their minimum](decisions/abstention-below-the-minimum.md)
- [A phone whose address changes](decisions/address-changes.md)
- [Where a round's time goes after the stalls](decisions/after-the-stalls.md)
- [What the table led to, and what stands in the way](decisions/after-the-table.md)
- [Who may send what, and what a read may return](decisions/authorization.md)
- [Keeping folds and repairs out of the round's way](decisions/background-work.md)
- [The baseline](decisions/baseline.md)
- [Large votes in a burst](decisions/batched-large-votes.md)
- [Blobs, their keepers, and the erasure of votes](decisions/blobs.md)
- [Work that grew with the votes](decisions/bounded-work.md)
- [The bridge: which parameters to merge, and how](decisions/bridge.md)
- [The search for a vote to carry over backs off without limit](decisions/carry-search-backoff.md) (superseded by [the ledger](decisions/ledger.md))
- [Naming the chain in every message, and hashing stored bytes](decisions/chain-identity.md)
- [The checks that changed after 0.3.0](decisions/checks-changed-after-0.3.0.md)
- [Large labels after a mass failure](decisions/chunk-sources.md)
- [Class names, and the arrays of a learner](decisions/class-names.md)
- [What the close of the cells waits for](decisions/closing-the-cells.md)
- [Rosters, and 40,000 peer directories](decisions/cluster-init.md)
- [The cluster version is a setting, and a poll tells who speaks the next one](decisions/cluster-version.md)
- [How many fragments rebuild a vote](decisions/code-rate.md)
- [Code structure and dependencies](decisions/code-structure.md)
- [Continuing after the last labels are lost](decisions/codec-reset.md)
- [Vote and label compression](decisions/codec.md)
- [A minimum share for each cohort](decisions/cohort-minimum.md)
- [A renamed marker tells a restart from every copy](decisions/commit-marker.md)
- [One consensus for two levels, and the freshness proof](decisions/consensus.md) (superseded by [The size of a quorum](decisions/quorum-size.md))
- [Where the manual contradicted itself](decisions/contradictions-in-the-manual.md)
- [What the fixes after 0.3.0 cost the ordinary round](decisions/cost-of-the-fixes-after-0.3.0.md)
- [The CPU time of a round with large votes, and of a mass failure](decisions/cpu-of-a-mass-failure.md)
- [CPU on the critical path, and the round of ten peers](decisions/critical-path-cpu.md)
- [One list of the kinds of confirmed data](decisions/data-kinds.md)
- [Servers as an ordinary service](decisions/deployment.md)
- [One diagnosis, and how it tells a stall from a wait](decisions/diagnosis.md)
- [Getting a vote to its holders](decisions/dispersal.md)
- [Enrollment keys and rotation](decisions/enrollment-keys.md)
- [The erasure code](decisions/erasure-code.md)
- [The search for a stall of the erasure](decisions/erasure-stall.md)
- [Phones expire by the reports of a quorum of the gateways](decisions/expiry.md)
- [Failure detection and retransmission](decisions/failure-detection.md)
- [Who loses when a gateway's budget is exhausted](decisions/fair-budgets.md)
- [Fallback addresses of a phone](decisions/fallback-addresses.md)
- [The round at the bare server's time](decisions/fast-round.md)
- [The fault check after 0.3.0](decisions/fault-check-after-0.3.0.md)
- [Fleets with few servers](decisions/few-servers.md)
- [Tests that failed at random](decisions/flaky-tests.md)
- [Adding the batches of a round, and storing the sum](decisions/folds.md)
- [Learners convert their labels at a task change](decisions/following-tasks.md)
- [Confirming a new process](decisions/freshness.md)
- [The CPU time of a visit](decisions/gateway-cost.md)
- [A gateway's worker processes](decisions/gateway-workers.md)
- [Gateways and the voter protocol](decisions/gateway.md)
- [One black-box harness](decisions/harness.md)
- [A heal is one event](decisions/heal.md)
- [Standbys and hedges in place of timeouts](decisions/hedges.md)
- [Reaching the holders of released votes through another peer](decisions/holder-tunnel.md)
- [One HTTP server](decisions/http-server.md)
- [Who is at the other end](decisions/identity.md)
- [Counting in bounded steps, as the votes arrive](decisions/incremental-counting.md)
- [The independent check of live changes](decisions/independent-check-of-changes.md)
- [The independent check of the fast round](decisions/independent-check-of-the-fast-round.md)
- [An independent check of the gateways](decisions/independent-check-of-the-gateway.md)
- [The independent check of the ledger](decisions/independent-check-of-the-ledger.md)
- [The independent check with power loss](decisions/independent-check-with-power-loss.md)
- [The independent check](decisions/independent-check.md)
- [Timing every interface, and reading files as people save them](decisions/interface-timings.md)
- [Peers that are usually off](decisions/intermittent-peers.md)
- [Joins do not count towards the opening registry's majority](decisions/joins-in-a-round.md)
- [One group of keepers, and what a stored tally costs](decisions/keeper-group.md)
- [Sending the labels down the tree](decisions/label-delivery.md)
- [Labels before the next height](decisions/labels-first.md)
- [Large proposals and lost relays](decisions/large-proposals.md)
- [The last checks after 0.3.0](decisions/last-checks-after-0.3.0.md)
- [The last votes of a round](decisions/late-votes.md)
- [Latency on real processes](decisions/latency-measurements.md)
- [What a cell's leader sends and receives](decisions/leader-traffic.md)
- [Leads on servers that were ruled out](decisions/leads-that-were-ruled-out.md)
- [When a next-word model abstains](decisions/learning-abstention.md)
- [When a classifier of feature vectors abstains](decisions/learning-adapters.md)
- [The count model, its probes and its label caps](decisions/learning-count-model.md)
- [The training loop and the demo](decisions/learning-demo.md)
- [Distilling the labels into the network](decisions/learning-distillation.md)
- [The fleet's accuracy](decisions/learning-fleet-accuracy.md)
- [Which messages a keyboard holds out](decisions/learning-held-out.md)
- [The keyboard in Java](decisions/learning-java-keyboard.md)
- [The neural model and FedAvg](decisions/learning-neural-model.md)
- [Trying to pass FedAdam](decisions/learning-ranking.md)
- [A keyboard that learns on real text](decisions/learning-real-text.md)
- [Probe rotation](decisions/learning-rotation.md)
- [Electing slang without showing private words](decisions/learning-spelling.md)
- [Word boundaries, typed forms and prefixes](decisions/learning-words.md)
- [Independent evidence for the ledger](decisions/ledger-evidence.md)
- [Count votes where they lie: the ledger](decisions/ledger.md)
- [What the gateways and the phones assume about their libraries](decisions/library-assumptions.md)
- [Measuring uplinks](decisions/link-rates.md)
- [How a phone learns of replaced rounds when the lists themselves are restored](decisions/list-lineage.md)
- [Maintenance that loses nothing](decisions/maintenance.md) (superseded by [Blobs, their keepers, and the erasure of votes](decisions/blobs.md))
- [Where the time goes in a silent dropout and a heal](decisions/mass-fault-tables.md)
- [Mass dropouts and heals at 1,000 peers](decisions/mass-faults.md)
- [The measurements of release 0.1.0](decisions/measurements-0.1.0.md)
- [Measurements of 0.2.0 and its fixes](decisions/measurements-0.2.0.md)
- [Measurements of 0.3.0](decisions/measurements-0.3.0.md)
- [Measurements after 0.3.0](decisions/measurements-after-0.3.0.md)
- [Joins and removals](decisions/membership.md)
- [Memory that grew with each round](decisions/memory-growth.md)
- [Model checking](decisions/model-checking.md)
- [Name resolution and dials](decisions/name-resolution.md)
- [A million phones on nine machines](decisions/nine-machines.md)
- [The Noise handshake without `noiseprotocol`](decisions/noise-handshake.md)
- [One simulator](decisions/one-simulator.md)
- [Leads that nobody has reproduced](decisions/open-leads.md)
- [Commands, restarts and catch-up](decisions/operation-timings.md)
- [Operations: the live page, NAT and sleeping phones](decisions/operations.md)
- [Settings change through key orders, and apply at a `Final`](decisions/orders.md)
- [Finding an outage once](decisions/outages.md)
- [A voter did not use what its own disk has of its vote](decisions/own-vote-on-disk.md)
- [Erasing the copies that SQLite leaves in its pages](decisions/page-erasure.md)
- [Partial links at a cell's leader](decisions/partial-links.md)
- [Peer sets in chunks](decisions/peer-sets.md)
- [The Java and the Python phone](decisions/phone-clients.md)
- [Phones are under the same checks as peers](decisions/phones-under-the-simulators-checks.md)
- [The review of the fault tests that were ported after `c73fe01`](decisions/ported-fault-tests.md)
- [Prior work](decisions/prior-work.md)
- [The size of a quorum](decisions/quorum-size.md)
- [A correction of the quorum's time caused a message loop](decisions/quorum-time-message-loop.md)
- [Rebuilds are paced by their replies, and checked by parity](decisions/rebuild-window.md)
- [A budget for the recovery](decisions/recovery-budget.md)
- [Recovery from a mass dropout and from a partition](decisions/recovery.md)
- [A holder that left a partition moved the fragments of running holders](decisions/redirection-after-a-heal.md)
- [`Proposer._refuted` never shrinks](decisions/refuted-suspicions.md)
- [The registry of a million phones](decisions/registry.md)
- [The relay tree: rates, chunks and lost relays](decisions/relay-tree.md)
- [The proposer's fan-in](decisions/report-tree.md)
- [Restores after a mass loss](decisions/restores.md)
- [A leader that is resumed from a snapshot](decisions/resumed-leader.md)
- [The review of live changes and of the scaled gateways](decisions/review-of-changes-and-scale.md)
- [A second reading of the protocol](decisions/review.md)
- [An intermittent phone runs no peer](decisions/running-phones.md)
- [CPU and memory of the runtime](decisions/runtime-cost.md)
- [From the last vote to the labels, in a large fleet](decisions/scale-decision.md)
- [40,000 real processes](decisions/scale-real.md)
- [Scale: simulating 40,000 peers, and what grows with N](decisions/scale.md)
- [The tail of a live round: second failures and slow replacements](decisions/second-failures.md)
- [A second reader of the last changes of 0.3.0](decisions/second-reader-of-0.3.0.md)
- [Phones sign their reads](decisions/signed-reads.md)
- [From a silent mass loss until every cell has closed](decisions/silent-loss.md)
- [The simulator](decisions/simulation.md)
- [The simulator refused a correct `vote_unknown`](decisions/simulator-misses-local-admission.md)
- [Faults and CPU time in the sizing simulation](decisions/sizing-model.md)
- [Runs of a sleeping fleet](decisions/sleeping-fleet.md)
- [A leader whose uplink is too slow for its cell](decisions/slow-leaders.md)
- [Proposals that outlast the timeouts](decisions/slow-proposals.md)
- [ret-100: repair paused for round trips, so removals missed the simulator's limit](decisions/slow-removal-on-thin-links.md)
- [Cells too small for a random loss](decisions/small-cells.md)
- [Where a round's time goes](decisions/speed.md)
- [A server with partial links can end a round without the votes of the others](decisions/split-servers.md) (superseded by [the holder tunnel](decisions/holder-tunnel.md))
- [Stable leaders with a pre-vote](decisions/stable-leaders.md)
- [A second server keeps each running sum](decisions/standby-sums.md)
- [A status that is true in an idle network](decisions/status.md)
- [Damage, lost commits and read errors](decisions/storage-faults.md)
- [Storage](decisions/storage.md)
- [The encoding of stored tallies](decisions/stored-encoding.md)
- [Regression cases store their fault schedule](decisions/stored-fault-schedules.md)
- [Voters that vanish, and links that are thinner than their hint](decisions/stragglers.md)
- [Streaming the counts, and counting while the close commits](decisions/streamed-counts.md)
- [All votes at once, on shared cores](decisions/stretched-bursts.md)
- [When the chain and the disks disagree about a sum](decisions/sums-after-restores.md)
- [Encoding of partial tallies](decisions/tally-encoding.md)
- [A participation target above the quorum, and the estimated quorum time](decisions/target-participation.md)
- [Changing the task of a running network](decisions/task-changes.md)
- [A change of the task must not strand a fleet](decisions/tasks-on-phones.md)
- [Half of the timeouts, one health record and one request](decisions/timeouts.md)
- [One tolerated loss](decisions/tolerated-loss.md)
- [Transport and process](decisions/transport.md)
- [What closing a round depends on, and where a successor gets it](decisions/unknown-means-wait.md)
- [Servers keep the connections of phones that vanish silently](decisions/vanished-phones.md)
- [The cost of a visit](decisions/visits.md)
- [A denial of a phone's vector is a promise for the round](decisions/vote-denials.md)
- [Measuring a fleet of sleeping phones](decisions/voter-fleet.md)
- [How long to wait for a silent outbound-only voter](decisions/voter-leases.md)
- [Votes are folded, not repaired](decisions/votes-are-folded.md)
- [Checks that had been weakened](decisions/weakened-checks.md)
- [Where the time goes](decisions/where-the-time-goes.md)
- [The highest upload of a round](decisions/worst-upload.md)
- [The cut of a zone, and the first decision](decisions/zone-cut.md)

## Bugs

- [admin-1: a settings order that a recovery had withdrawn applied afterwards](bugs/admin-1-withdrawn-order-applies-after-a-recovery.md)
- [admin-2: a backup accepted a damaged phone state or TLS key](bugs/admin-2-backup-copies-damaged-phone-state.md)
- [admin-3: a recovery whose server list failed left a removed phone registered](bugs/admin-3-failed-list-skips-reverted-removals.md)
- [admin-4: a refused recovery deleted an applied settings order from the ledger](bugs/admin-4-refused-recovery-changes-the-ledger.md)
- [admin-5: signed reads were refused while their upgrade was only deferred](bugs/admin-5-signed-reads-refused-behind-a-deferred-upgrade.md)
- [answers-1: a counted vote of an old round got `round_closed`](bugs/answers-1-counted-vote-of-an-old-round-is-closed.md)
- [answers-2: after a lost disk, 200 or `already_voted` became `round_closed`](bugs/answers-2-lost-disk-changes-the-answer.md)
- [answers-3: an unlisted gateway admitted a denied vector of a phone of 0.3.0](bugs/answers-3-unlisted-gateway-admits-a-denied-vector.md)
- [answers-4: a round inherited the quorum time of an abandoned chain](bugs/answers-4-quorum-time-of-an-abandoned-chain.md)
- [answers-5: `cluster status` counted the vote of a removed or diverged peer](bugs/answers-5-status-counts-a-removed-voter.md)
- [answers-6: a signed read ignored the ticket's `network_id`](bugs/answers-6-read-ignores-the-tickets-network.md)
- [answers-7: a power loss could restore the staged copy of `peer.key`](bugs/answers-7-staged-key-returns-after-a-power-loss.md)
- [answers-8: the stored encoding of the largest tally could not be decoded](bugs/answers-8-sort-key-overflows.md)
- [answers-9: a returning server erased the last votes of a lost sum](bugs/answers-9-returning-server-erases-the-last-votes.md)
- [api-1: one HEAD request ended a peer](bugs/api-1-head-request-ends-peer.md)
- [api-2: a read with an invalid permission cost a peer its votes](bugs/api-2-unchecked-permission.md)
- [api-3: a relay got the token and the vote](bugs/api-3-relay-gets-token.md)
- [api-4: an embedded peer died once the main thread had returned](bugs/api-4-executor-after-main-thread.md)
- [api-5: a peer without a free descriptor exited at its first tally read](bugs/api-5-lazy-import.md)
- [api-6: parallel tally reads got 503 at once](bugs/api-6-parallel-tally-reads.md)
- [api-7: `wait_until_ready` stopped a peer that another thread was starting](bugs/api-7-wait-stops-peer.md)
- [api-8: `stop()` deadlocked in a signal handler](bugs/api-8-stop-in-signal-handler.md)
- [api-9: peers with full disks exported a healthy quorum](bugs/api-9-stale-reachable-count.md)
- [api-10: a removed peer answered votes with 202](bugs/api-10-routes-ignore-driver-state.md)
- [api-11: `Client` exceeded its limit, and raised foreign errors](bugs/api-11-client-deadline.md)
- [api-12: two examples voted in an old round](bugs/api-12-examples-use-stale-round.md)
- [api-13: a valid permission got 403 during a catch-up](bugs/api-13-permission-before-readiness.md)
- [api-20: `round permit` printed a traceback for a round above 2^64](bugs/api-20-permit-traceback.md)
- [api-21: Java's `expectContinue` hung with a wrong token](bugs/api-21-expect-continue.md)
- [api-22: a peer whose stderr pipe was full stopped answering](bugs/api-22-full-log-pipe.md)
- [api-23: a forked child of a process with embedded peers crashed at its exit](bugs/api-23-forked-child-crashes.md)
- [api-30: a peer that was catching up reported a final round as open](bugs/api-30-attendance-while-catching-up.md)
- [api-50: two examples failed while a round waited for confirmations](bugs/api-50-examples-in-a-closed-round.md)
- [api-51: reads of lost tallies starved the read of an intact one](bugs/api-51-lost-reads-starve-an-intact-one.md)
- [api-52: parallel reads of large tallies all failed, and blocked a server](bugs/api-52-parallel-reads-count-again.md)
- [api-100: one slow reader of a large tally blocked all other tally reads beyond their timeout](bugs/api-100-slow-reader-blocks-tally-reads.md)
- [api-101: a client that read at 200 kB/s counted as stalled, and was disconnected](bugs/api-101-slow-reader-counts-as-stalled.md)
- [api-102: a read of labels disconnected a fast reader of a tally above 128 MiB](bugs/api-102-labels-disconnect-a-tally-reader.md)
- [api-170: `multiprocessing.Pool` hung inside `run_cluster`](bugs/api-170-pool-hangs-in-run-cluster.md)
- [api-171: `run_cluster` in a thread left its peers after SIGTERM, or did not start](bugs/api-171-run-cluster-in-a-thread.md)
- [api-172: waiting tally reads held memory and blocked others, and fast readers of labels were disconnected](bugs/api-172-reads-that-wait-for-capacity.md)
- [api-173: a client that half-closes its connection gets no answer to a request that waits](bugs/api-173-half-closed-client.md)
- [api-210: later range reads starved the read of a whole tally](bugs/api-210-large-tally-read-starved.md)
- [api-230: a forked child that left `run_cluster` stopped its parent's peers](bugs/api-230-forked-child-stops-the-cluster.md)
- [api-231: one Ctrl-C did not stop the peers of `run_cluster` in a non-daemon thread](bugs/api-231-ctrl-c-with-a-non-daemon-thread.md)
- [api-250: the read of a shared body waited for its full size](bugs/api-250-shared-body-waited-for-capacity.md)
- [api-600: a wiped phone was ready and reported no vote](bugs/api-600-wiped-phone-reports-no-vote.md)
- [api-601: a phone answered `not_final` for a round that it had served](bugs/api-601-phone-passed-on-a-stale-404.md)
- [api-602: a wiped phone answered `vote_unknown` for old rounds](bugs/api-602-wiped-phone-did-not-know-old-votes.md)
- [api-603: a phone mixed a gateway's round with its own](bugs/api-603-phone-mixed-rounds-in-its-answers.md)
- [api-610: a running phone answered from outdated settings](bugs/api-610-phone-used-outdated-settings.md)
- [api-620: a running phone's old status stopped its learner after a change](bugs/api-620-old-status-stopped-a-learner.md)
- [api-710: a tally request used the probe count of the previous task](bugs/api-710-tally-range-of-the-previous-task.md)
- [api-711: a phone that could not write reports an earlier final round](bugs/api-711-full-disk-lowers-a-phones-round.md)
- [A delegate's backlog delayed its pongs, and its voters uploaded again](bugs/backlog-delays-pongs.md)
- [backup-40: a backup succeeded without deleted blob files, and could repeat for ever](bugs/backup-40-deleted-blobs-pass-the-backup.md)
- [clients4-1, clients4-4 and phones-7: readiness depended only on a task's digest](bugs/clients4-1-ready-for-a-task-that-stops-the-learner.md)
- [clients4-2 and phones-8: the download of an announced task cost a training loop its votes](bugs/clients4-2-announced-task-costs-a-loop-its-votes.md)
- [clients4-3: `learn train` refused a checkpoint whose round awaited confirmations again](bugs/clients4-3-new-loop-refuses-a-kept-round.md)
- [clients-1: one flipped bit changed a phone's labels](bugs/clients-1-flipped-bit-changes-labels.md)
- [clients-2: a running phone served replaced labels from its archive](bugs/clients-2-replaced-labels-in-the-archive.md)
- [clients-3: an announced task fills a phone's disk](bugs/clients-3-task-file-fills-the-disk.md)
- [clients-4: a round closed while a phone was uploading its vote](bugs/clients-4-round-closes-during-upload.md)
- [clients-5: a phone was stranded on a recovery's list](bugs/clients-5-stranded-between-lists.md)
- [clients-6: old labels never arrived over a link that breaks](bugs/clients-6-old-labels-never-resume.md)
- [clients-8: a repeated receipt ended a phone's resubmission](bugs/clients-8-repeated-receipt-ends-resubmission.md)
- [clients-9: a truncated answer counted as an empty one (also outside-10)](bugs/clients-9-truncated-answer-read-as-empty.md)
- [clients-10: labels that had returned were reported as lost](bugs/clients-10-returned-labels-reported-lost.md)
- [clients-11: the backup of a phone lacked its labels](bugs/clients-11-backup-omits-labels.md)
- [clients-13: a phone with a full disk served none of its labels](bugs/clients-13-full-disk-hides-labels.md)
- [clients-14: after a recovery, `backlog` skipped the last final round](bugs/clients-14-backlog-skips-the-last-round.md)
- [clients-15: a receipt was never checked after one failed check](bugs/clients-15-receipt-never-checked.md)
- [clients-16: a stopped phone overwrote the state of a later visit](bugs/clients-16-stopped-phone-overwrites-state.md)
- [clients-21: a visit with a backlog keeps the labels of replaced rounds](bugs/clients-21-backlog-keeps-replaced-rounds.md)
- [clients-22: an update of the application strands a Java keyboard](bugs/clients-22-update-drops-the-task-of-the-state.md)
- [clients-23: a power loss emptied the labels of the Java example](bugs/clients-23-example-labels-not-durable.md)
- [clients-24: a slow learner with a bridge fails at a switch](bugs/clients-24-bridge-vote-uses-the-next-tasks-classes.md)
- [clients-25: visits ignored `retained_label_rounds`](bugs/clients-25-visit-ignores-retention.md)
- [clients-26: learners of feature vectors report readiness, and fail at the switch](bugs/clients-26-ready-learner-cannot-follow.md)
- [clients-27: a long-lived Java keyboard overwrites what another has learned](bugs/clients-27-java-keyboard-overwrites-newer-state.md)
- [clients-900: leads about phones](bugs/clients-900-leads-about-phones.md)
- [core-1: long-absent servers returned without a share of any tally](bugs/core-1-returned-servers-keep-no-share.md)
- [core-2: erased votes stayed readable in the database file](bugs/core-2-erased-votes-in-pages.md)
- [core-3: a superseded sum of one vote outlived the erasure](bugs/core-3-superseded-sum-keeps-vote.md)
- [core-4: a slow backup postponed the erasure until the next commit](bugs/core-4-backup-postpones-erasure.md)
- [core-5: a forgotten checkpoint ended the round](bugs/core-5-checkpoint-becomes-final.md)
- [core-6: an idle network with one cell never erased its votes](bugs/core-6-idle-network-keeps-votes.md)
- [core-21: a repaired database hid the loss of a task's file](bugs/core-21-salvage-hides-lost-task-file.md)
- [core-22: one unreadable blob file made a tally unreadable on every peer](bugs/core-22-unreadable-blob-blocks-reads.md)
- [core-23: a cancellation was called final, and the removal then applied](bugs/core-23-cancellation-after-a-restart.md)
- [core-24: a power loss emptied a copied directory, with a final round](bugs/core-24-copied-directory-is-not-synced.md)
- [core-25: after a kill, a blob counted as stored before its name was fsynced](bugs/core-25-blob-name-is-not-synced-after-a-kill.md)
- [crash-905: a count that finishes after its job ends the peer](bugs/crash-905-count-finishes-after-its-job.md)
- [design-5: an exception in a phone's read or job ended the gateway](bugs/design-5-read-of-a-phone-ends-its-gateway.md)
- [design-6: each inquiry reloaded every unsummed height on every server](bugs/design-6-inquiry-reloads-every-height.md)
- [design-9: a broken invariant left no reason, and failed no simulation](bugs/design-9-broken-invariants-leave-no-reason.md)
- [design-12: a freshness request got the certificate of another nonce](bugs/design-12-freshness-of-another-nonce.md)
- [devices-1: a running phone on a thin link never got the record of a large round](bugs/devices-1-record-on-a-thin-link.md)
- [devices-2: behind a shared URL, a new IP address cost a running phone its vote](bugs/devices-2-shared-url-counted-as-one-server.md)
- [devices-3: behind a shared URL, evidence of a fork reached one server](bugs/devices-3-evidence-reached-one-server.md)
- [devices-4: a vote did not resume after a silent cut](bugs/devices-4-upload-left-the-server-with-its-parts.md)
- [devices-5: one flipped bit ended every visit](bugs/devices-5-flipped-bit-ended-every-visit.md)
- [devices-6: an expired TLS root stranded Python phones](bugs/devices-6-expired-tls-root.md)
- [devices-7: the documented migration of a `TorchLearner` ended its bridge](bugs/devices-7-torch-migration-ended-the-bridge.md)
- [devices-8: a phone on a thin link cancels its own upload (open)](bugs/devices-8-phone-cancels-its-slow-upload.md)
- [disk-1: a restored disk changed final labels](bugs/disk-1-restored-disks.md)
- [disk-2: a power loss hid damage to the WAL](bugs/disk-2-unsynced-commit-counter.md)
- [disk-3: an idle peer did not notice a deleted `state/`](bugs/disk-3-idle-peer-misses-deleted-state.md)
- [disk-4: a foreign database under a leftover WAL was adopted](bugs/disk-4-foreign-database-under-wal.md)
- [disk-5: one key in two processes forked a network of 3](bugs/disk-5-one-key-in-two-processes.md)
- [disk-6: a flipped bit in an old decision stopped the network](bugs/disk-6-decisions-behind-a-gap.md)
- [disk-7: copying `damaged-N/` back had no effect](bugs/disk-7-recovery-from-damaged-files.md)
- [disk-8: with one peer lost, a plain restart stopped a small network](bugs/disk-8-restart-stops-small-network.md)
- [disk-9: losing most always-on disks stopped the network for good](bugs/disk-9-no-way-out-without-a-quorum.md)
- [disk-10: expired votes stayed readable](bugs/disk-10-expired-votes-stay-readable.md)
- [disk-11: after a downgrade from a backup, the next upgrade stopped the network](bugs/disk-11-upgrade-after-downgrade.md)
- [disk-30: a truncated file or a damaged first page lost every row](bugs/disk-30-repair-drops-all-rows.md)
- [disk-31: a backup from before the upgrade changed final labels](bugs/disk-31-backup-from-before-the-upgrade.md)
- [disk-32: `state/`, restored on replacement hosts, changed final labels](bugs/disk-32-state-restored-on-a-new-host.md)
- [disk-33: moving the servers in the round of a disk replacement stopped the network](bugs/disk-33-move-after-a-disk-replacement.md)
- [disk-34: `chmod -R` made the next restart count as a move](bugs/disk-34-chmod-counts-as-a-move.md)
- [disk-35: a start on an empty disk hid a later restore](bugs/disk-35-empty-disk-lowers-the-witness.md)
- [disk-36: a recovery removed a running phone](bugs/disk-36-running-phone-named-as-lost.md)
- [disk-37: a recovery after a key rotation removed nobody](bugs/disk-37-recovery-after-rotation.md)
- [disk-38: a plain restart of a new server stopped a small network](bugs/disk-38-new-server-restarts.md)
- [disk-50: peers with different damaged rows waited for each other](bugs/disk-50-damaged-peers-wait-for-each-other.md)
- [disk-51: a peer that had lost two bases of its last labels never got them](bugs/disk-51-several-lost-bases.md)
- [disk-52: a backup from before the upgrade, restored on other hosts, changes final labels](bugs/disk-52-old-backup-on-another-host.md)
- [disk-53: a peer that root had started once lost its witnesses](bugs/disk-53-records-of-another-user.md)
- [disk-54: a restore that changed the directory's owner went unnoticed](bugs/disk-54-restore-changes-the-owner.md)
- [disk-55: a restore went unnoticed if only `state/` was writable](bugs/disk-55-restore-without-a-witness-file.md)
- [disk-56: no tally was readable while all holders of a cell were down](bugs/disk-56-tally-of-a-cell-that-is-down.md)
- [disk-57: `chown -R` made the next start count as a move](bugs/disk-57-chown-counts-as-a-move.md)
- [disk-190: a backup made as the manual said lost about 100 final rounds](bugs/disk-190-backup-of-a-running-peer.md)
- [disk-300, disk-301: a restore changed final labels once the host's records were gone](bugs/disk-300-restore-without-a-host-record.md)
- [disk-302: `chown -R` or a logout stopped a network that had its quorum](bugs/disk-302-chown-or-logout-stops-a-network.md)
- [disk-303: votes outlived their retention in `damaged-N/`](bugs/disk-303-votes-stay-in-damaged-files.md)
- [disk-304: a backup could lack the sum that its database names](bugs/disk-304-backup-misses-a-replaced-sum.md)
- [durability-31: a round stayed undecided if a checkpoint had listed the votes behind the tunnel](bugs/durability-31-recovered-batch-reuses-released-runner.md)
- [durability-32: one crashed holder kept the tunnel from asking the other](bugs/durability-32-stopped-holder-hides-another.md)
- [durability-33: the status was null for 4 s while a vote had too few holders](bugs/durability-33-null-status-while-a-fragment-is-late.md)
- [durability-34: a holder was given up when its intermediary failed](bugs/durability-34-expired-route-is-not-searched-again.md)
- [erasure-1: an elected proposer delays the fold by a minute for each earlier candidate](bugs/erasure-1-elected-proposer-delays-the-fold.md)
- [erasure-2: a voter on a thin downlink gets the labels twice](bugs/erasure-2-thin-downlink-gets-labels-twice.md)
- [The test for memory leaks failed now and then](bugs/flaky-leak-test-counts-the-roles.md)
- [gateway-1: disk replacements dropped the vote ids of expired phones](bugs/gateway-1-ids-of-expired-phones.md)
- [gateway-2: joins after a rollback let a second result become final](bugs/gateway-2-joins-after-a-rollback.md)
- [gateway-3: an inquiry denied a vector that was counted](bugs/gateway-3-inquiry-denies-a-counted-vector.md)
- [gateway-5: a gateway with a full disk served a stale state](bugs/gateway-5-full-disk-serves-stale-state.md)
- [gateway-6: a vote for a denied vector got 503 until the next decision](bugs/gateway-6-vote-after-an-inquiry-hangs.md)
- [gateway-7: a presence that was not held lasted 4 s instead of 10](bugs/gateway-7-presence-lapses-early.md)
- [gateway-8: valid votes got 413 around a task switch](bugs/gateway-8-valid-vote-is-too-large.md)
- [gateway-9: a phone's permission opened a tally to another reader](bugs/gateway-9-permission-of-a-phone-opens-a-tally.md)
- [gateway-10: refused requests switched the task](bugs/gateway-10-refused-request-reports-readiness.md)
- [gateway-11: headers of 48,000 bytes were accepted](bugs/gateway-11-oversized-headers-are-accepted.md)
- [guards-1: one address without a key stopped a round](bugs/guards-1-stalled-bodies-block-votes.md)
- [guards-2: one phone blocked all enrollment at a server](bugs/guards-2-unknown-enrollment-key-blocks-enrollment.md)
- [guards-3: one address kept a lagging phone from catching up](bugs/guards-3-old-round-reads-starve-a-phone.md)
- [guards-4: unread labels took 1.7 GB of a gateway](bugs/guards-4-unread-labels-fill-memory.md)
- [guards-5: after 1,000 orders, nothing could be revoked or recovered](bugs/guards-5-order-limit.md)
- [guards-6: the keys of removed servers stopped all signing](bugs/guards-6-keys-of-removed-servers-stop-signing.md)
- [guards-7: each presence scanned all running phones](bugs/guards-7-presence-scans-all-phones.md)
- [hang-1: a round with its quorum stays open after the always-on peers restart](bugs/hang-1-restart-leaves-round-open.md)
- [hang-2: a proposer that is one height behind stalls every peer](bugs/hang-2-lagging-proposer.md)
- [hang-3: a counting holder behind a path MTU black hole stalls the round](bugs/hang-3-mtu-black-hole.md)
- [hang-4: partial links stall a round although 60% of the peers are fully connected](bugs/hang-4-partial-links-stall-round.md)
- [hang-5: a tally part above 48 MiB is never delivered](bugs/hang-5-tally-part-exceeds-frame.md)
- [hang-6, continued: a server is suspected while its pong waits behind data for other peers](bugs/hang-6-queue-for-other-peers.md)
- [hang-6: thin links collapse with no fault](bugs/hang-6-thin-links-collapse.md)
- [hang-7: after a mass loss, a large proposal reaches no quorum of an outbound-only fleet](bugs/hang-7-large-proposal-misses-phones.md)
- [hang-8: relays that the phones cannot reach stall a connected quorum](bugs/hang-8-relays-that-phones-cannot-reach.md)
- [hang-9: a server that is catching up blocks aborts and joins](bugs/hang-9-catching-up-blocks-polls.md)
- [hang-10: A phone with short visits never catches up](bugs/hang-10-interrupted-catch-up.md)
- [hang-11: After a key rotation, a joined peer with an empty disk does not catch up](bugs/hang-11-catch-up-after-a-rotation.md)
- [hang-40: The target timeout starts again under another proposer](bugs/hang-40-target-timeout-restarts.md)
- [hang-41: partial links cause a false `no_quorum`](bugs/hang-41-heartbeats-of-two-roots.md)
- [hang-42: a round stalls when its only holder reaches no other server](bugs/hang-42-holder-without-servers.md)
- [hang-43: pending removals exceeded the frame limit](bugs/hang-43-removals-exceed-frame.md)
- [hang-44: a delegate that receives no full-sized packet from the phones stalls the round](bugs/hang-44-mtu-black-hole-at-a-delegate.md)
- [hang-50: a leader that reaches the phones but no other server keeps every starting peer at 503](bugs/hang-50-leader-without-servers.md)
- [hang-51: the phones of a cell with fewer than three servers ping other phones for ever](bugs/hang-51-phones-ping-phones.md)
- [hang-52: partly connected servers make the aborts repeat one or two layouts](bugs/hang-52-alternating-layouts.md)
- [hang-60: a poll with fallbacks takes minutes to complete](bugs/hang-60-nested-relay-fallbacks.md)
- [hang-61: a peer that keeps returning holds a cell open for ever](bugs/hang-61-endless-carry-over.md) (superseded by [the ledger](decisions/ledger.md))
- [hang-62: phones reach their leader, but no holder](bugs/hang-62-leader-without-holders.md)
- [hang-63: the pings of many phones fill a server's thin uplink](bugs/hang-63-pings-fill-a-thin-uplink.md)
- [hang-64: a voter stays with a leader that reaches too few holders](bugs/hang-64-voter-stays-with-a-blocked-leader.md)
- [hang-70: with two cut links, every round was aborted once](bugs/hang-70-renewal-in-every-round.md)
- [hang-71: a removal from a phone stalled while its leader reached no other server](bugs/hang-71-removal-at-a-leader-without-servers.md)
- [hang-72: a partly connected server that was the only holder stalled the round for ever](bugs/hang-72-abort-waits-for-running-voters.md)
- [hang-73: a backup leader kept duelling with the leader after its cause had ended](bugs/hang-73-backup-keeps-leading.md)
- [hang-74: proposers preempted each other for minutes when each phase was slow](bugs/hang-74-proposers-preempt-slow-phases.md)
- [hang-80: slow phones kept idle servers overloaded](bugs/hang-80-slow-phones-look-like-an-overload.md)
- [hang-90: no phone dialled a returned server that reached only the phones, so a connected quorum stalled](bugs/hang-90-phones-dial-no-omitted-server.md)
- [hang-110: brief suspicions of a leader kept its backup from ever taking over](bugs/hang-110-suspicions-restart-the-takeover.md)
- [hang-130: phones that keep joining aborted every attempt before its carry-over ended](bugs/hang-130-joins-restart-the-carry-over.md) (superseded by [the ledger](decisions/ledger.md))
- [hang-131: confirmations did not pass between servers that only phones link](bugs/hang-131-confirmations-do-not-cross-phones.md)
- [hang-132: a tally that needs over 300 s was aborted in every attempt](bugs/hang-132-slow-tally-aborts-every-attempt.md)
- [hang-133: a round of a bare quorum of a large fleet misses the simulator's limit](bugs/hang-133-slow-round-of-a-bare-quorum.md)
- [hang-134: three seeds missed the simulator's limits for progress](bugs/hang-134-untraced-seeds.md)
- [hang-140: a phone's report kept a cell open whose servers the proposer did not reach](bugs/hang-140-phone-hides-unreachable-cell.md)
- [hang-141: finished attempts were aborted, because their result was proposed in a superseded ballot](bugs/hang-141-result-proposed-in-superseded-ballot.md)
- [hang-142: a wiped phone of the simulator knew none of the servers that had joined](bugs/hang-142-simulated-wipe-lost-contacts.md)
- [hang-150: a cell with all possible votes waited 6 minutes for a tunnel whose forwarder had stopped](bugs/hang-150-search-waits-for-an-unneeded-tunnel.md) (superseded by [the ledger](decisions/ledger.md))
- [hang-151: waiting phones kept a cell without a quorum of holders from being aborted](bugs/hang-151-phones-deny-a-blocked-cell.md)
- [hang-180: after a partition had healed, a large fleet overloaded itself](bugs/hang-180-traffic-after-a-partition.md)
- [hang-181: a proposer waited 45 s for a competitor that had stopped](bugs/hang-181-backoff-after-a-partition.md)
- [hang-182: a server that kept restarting with an empty disk aborted every attempt](bugs/hang-182-crash-loop-with-an-empty-disk.md)
- [hang-183: a leader that keeps losing its disk stalls a slow carry-over](bugs/hang-183-crash-loop-of-a-leader.md)
- [hang-184: `first_missing_round` stayed set for minutes after a partition](bugs/hang-184-stale-suspicions-end-one-by-one.md)
- [hang-200: each attempt rebuilt and kept the layouts of all earlier ones](bugs/hang-200-layouts-of-aborted-attempts.md)
- [hang-201: holders reread the fragments of all aborted attempts every 8 s](bugs/hang-201-search-rereads-fragments.md) (superseded by [the ledger](decisions/ledger.md))
- [hang-220: a late route to a removed server ended a peer](bugs/hang-220-late-route-to-a-removed-server.md) (superseded by [the ledger](decisions/ledger.md))
- [hang-221: a proposer in a crash loop stalls a round](bugs/hang-221-crash-loop-of-a-proposer.md)
- [hang-222: a fold delays the catch-up on thin links](bugs/hang-222-fold-delays-the-catch-up.md)
- [hang-300: an outage is measured as a slow link](bugs/hang-300-outage-measured-as-slow-link.md)
- [hang-310: after a recovery, phones never confirm a decided round again](bugs/hang-310-recovery-loses-confirmations.md)
- [hang-311: a phone cannot pass the last decided round if its labels are lost](bugs/hang-311-phone-cannot-skip-the-last-lost-labels.md)
- [hang-320: the transfer monitor read a closed socket](bugs/hang-320-monitor-reads-a-closed-socket.md)
- [hang-400: with partial links, the fold of a recovered batch never ends](bugs/hang-400-fold-waits-behind-partial-links.md)
- [hang-420: the erasure of a large sum's votes stopped all voting](bugs/hang-420-erasure-stops-the-votes.md)
- [hang-421: keepers listed all shares for each request](bugs/hang-421-keepers-list-all-shares.md)
- [hang-500: a peer learned of a decision only from its next heartbeat](bugs/hang-500-decision-waits-for-a-heartbeat.md)
- [hang-570: a phone could not read a large tally](bugs/hang-570-phone-reads-no-large-tally.md)
- [hang-600: a phone learned nothing while the gateways were split](bugs/hang-600-phone-of-split-gateways.md)
- [hang-610: a substitute got a proposal once for each node that it served](bugs/hang-610-chunks-repeated-for-each-relay-node.md)
- [hang-611: a proposer with a slow clock waited a second time to record a sum](bugs/hang-611-slow-clock-delays-an-omitted-sum.md)
- [hang-612: restarts of earlier rounds delayed a server's renewal](bugs/hang-612-old-restarts-delay-a-renewal.md)
- [hang-613: a recovery checkpoint brought back every partly connected server](bugs/hang-613-checkpoint-undoes-the-exclusions.md)
- [hang-614: a backup preempts a small proposal on a slow link, again and again](bugs/hang-614-small-slow-proposal-is-preempted.md)
- [hang-620: a task's file that no gateway has delays a running phone's votes](bugs/hang-620-missing-task-file-delays-a-phone.md)
- [hang-630: a removal waits minutes for the copy of small tallies](bugs/hang-630-removal-waits-for-many-small-blobs.md)
- [hang-701: an overload that has ended delays the close](bugs/hang-701-stale-allowance-delays-the-close.md)
- [hang-702: with lasting partial links, a round aborts again and again](bugs/hang-702-recovered-votes-behind-partial-links.md)
- [hang-704: an incumbent that did not lead repeated its pre-vote without a pause](bugs/hang-704-incumbent-repeats-its-pre-vote.md)
- [hang-705: a chunk request of a later height stopped a peer](bugs/hang-705-chunk-request-of-a-later-height.md)
- [hang-710: one missing link kept released votes from being recovered](bugs/hang-710-relay-hides-a-released-holder.md)
- [hang-711: a round that waits for its target registered no phone for 30 s](bugs/hang-711-arrived-burst-delays-a-registration.md)
- [hang-712: the simulator took a long decoding for a busy loop](bugs/hang-712-false-busy-loop.md)
- [hang-713: after half of the servers return, an idle network stores no tally](bugs/hang-713-idle-network-stores-no-tally.md)
- [hang-800: phones never vote again after a recovery has undone a task switch](bugs/hang-800-recovery-undoes-a-task-switch.md)
- [hang-801: partial links of many servers cause one renewal after another](bugs/hang-801-renewals-under-partial-links.md)
- [hang-820: changing absences starve a server's removal](bugs/hang-820-changing-absences-starve-a-removal.md)
- [hang-900: a sum that a checkpoint had omitted waited for the whole delay again](bugs/hang-900-omitted-sum-waits-again.md)
- [hang-901: a round with a connected quorum waited for half of the servers without limit](bugs/hang-901-recovered-vote-waits-for-most-servers.md)
- [hang-902: a holder that the polls reached through a relay counted as tunneled](bugs/hang-902-polled-holder-counts-as-tunneled.md)
- [hang-903: a server in a crash loop keeps a round on thin links undecided](bugs/hang-903-crash-loop-outlasts-the-round.md)
- [hang-906: the simulator expected a decision beyond the bounds for wiped disks](bugs/hang-906-chosen-checkpoint-that-nobody-learns.md)
- [hang-908: the admissions stop in a first round with few servers](bugs/hang-908-admissions-stop-with-few-servers.md)
- [hang-931: a silent mass loss passes for congestion](bugs/hang-931-mass-loss-passes-for-congestion.md)
- [hang-932: a leader waits up to 6 s longer for a voter whose delegate it was](bugs/hang-932-former-delegate-waits-for-a-lost-voter.md)
- [hang-941: a holder behind the tunnel prevented the abort for data that the tunnel does not fetch](bugs/hang-941-tunnel-hides-a-loss-that-it-cannot-repair.md)
- [hang-942: a round with enough listed votes waited 960 s for a holder that could not decide](bugs/hang-942-listed-quorum-waits-for-a-holder-that-cannot-decide.md)
- [hang-943: listed votes waited for the tally's timeout if only a relay reached their holders](bugs/hang-943-polled-holder-that-no-executor-reaches.md)
- [hang-944: a round whose quorum of votes was in a stored sum waited for ever for its holders](bugs/hang-944-summed-quorum-waits-for-its-holders.md)
- [hang-1001: an idle network recorded no sum while its proposer had partial links](bugs/hang-1001-blocked-proposer-records-no-sum.md)
- [hang-9302: rounds without a pause starve the repair of sums](bugs/hang-9302-rounds-starve-the-repair-of-sums.md)
- [hang-9305: a holder that stopped just after its start delayed the abort](bugs/hang-9305-holder-stops-just-after-its-start.md)
- [hang-9306: other phones' votes renewed the wait for a stopped phone](bugs/hang-9306-votes-renew-the-wait-for-a-stopped-phone.md)
- [hang-9307: after the target's timeout, a new proposer began the straggler wait anew](bugs/hang-9307-straggler-wait-restarts-after-the-target-timeout.md)
- [hang-9300074: a vote that came through the tunnel reached no executor](bugs/hang-9300074-tunneled-vote-reaches-no-executor.md)
- [history-1, gateway-4: a new proposer closed the round without a running phone](bugs/history-1-new-proposer-omits-running-phone.md)
- [history-2: a vector that got 409 was counted after a delayed request](bugs/history-2-refused-vector-counts-after-a-delayed-request.md)
- [history-3: a second recovery named too late a round](bugs/history-3-second-recovery-names-too-late-a-round.md)
- [history-4, history-5: a holder's crashes made an abort give up intact votes](bugs/history-4-holder-stops-count-as-failed-recoveries.md)
- [history-6: one server ended a round without the votes of the others](bugs/history-6-holders-behind-other-peers.md)
- [history-7: `quorum_time` restarted with the proposer](bugs/history-7-quorum-time-restarts.md)
- [history-8, clients-7: a running phone kept the attempt and the proof of a replaced chain](bugs/history-8-attempt-of-a-replaced-chain.md)
- [history-9: `already_voted` became `round_closed`](bugs/history-9-already-voted-becomes-round-closed.md)
- [history-10: a step of the time of day caused or hid a stall](bugs/history-10-clock-step-falsifies-health.md)
- [keepers-1: absent servers reduced the tolerated loss](bugs/keepers-1-absent-servers-reduce-the-tolerated-loss.md)
- [keepers-2: at cluster version 7, a server that is no keeper erased the last votes](bugs/keepers-2-former-keeper-erases-at-version-7.md)
- [keepers-3: the tolerated loss can take every reachable server (open)](bugs/keepers-3-loss-of-every-reachable-server.md)
- [keepers-4: leaving servers reduced the tolerated loss](bugs/keepers-4-leaving-servers-reduce-the-tolerated-loss.md)
- [keepers-5: silent servers reduced a cohort's share of a large group](bugs/keepers-5-silent-servers-dilute-a-cohort.md)
- [keepers-6: the shares of more than 32 servers do not grow while some are absent (open)](bugs/keepers-6-shares-of-a-large-group-do-not-grow.md)
- [keepers-7: a server that had answered still counted as silent](bugs/keepers-7-answered-server-counts-as-silent.md)
- [known-1: `keys submit` called a pending settings order applied](bugs/known-1-submit-calls-a-pending-order-applied.md)
- [known-2: a phone never synced its copied directory](bugs/known-2-phone-syncs-no-copied-key.md)
- [known-3: `learn export` printed a distilled row without any label](bugs/known-3-export-prints-distilled-without-labels.md)
- [known-4: a restart lists a damaged blob again](bugs/known-4-restart-lists-a-damaged-blob-again.md)
- [known-5: a cell of a few whole copies counted as fully redundant](bugs/known-5-small-cell-has-a-null-status.md)
- [known-6: a recovery could not reach a key rotation over 1,000 orders after the backup](bugs/known-6-recovery-cannot-reach-a-late-rotation.md)
- [labels-1: a late reply to an old poll refuted the reports of a mass loss](bugs/labels-1-stale-reply-refutes-a-loss.md)
- [leads-1: one newer backup made a recovery erase the votes of a tally](bugs/leads-1-recovery-erases-votes.md)
- [leads-2: a tally was reported as lost while servers had a whole copy](bugs/leads-2-recovery-ignores-unrecorded-sum.md)
- [leads-3: deleted blobs counted as redundant](bugs/leads-3-deleted-blobs-count-as-redundant.md)
- [leads-4: `cluster recover` timed out behind the ballots of peers without a quorum](bugs/leads-4-recovery-starved-by-rival-ballots.md)
- [leads-5: an abort gave up a vote because its holders had returned](bugs/leads-5-returned-holders-count-as-polled.md)
- [leads-6: labels and a tally were reported as lost, and became readable 16 s later](bugs/leads-6-lost-before-election.md)
- [leads-7: the status was null while one server had the only copy of an announced task](bugs/leads-7-announced-file-not-missing.md)
- [leads-8: `gateway certify` created a second authority](bugs/leads-8-second-gateway-authority.md)
- [leads-9: a killed backup left the key and the votes in a hidden directory](bugs/leads-9-killed-backup-leaves-key.md)
- [learn-1: A pipeline that transforms in place voted wrong classes](bugs/learn-1-in-place-transformers.md)
- [learn-2: Swapped class numbers were counted together](bugs/learn-2-swapped-class-numbers.md)
- [learn-3: A round was skipped if the rollback failed too](bugs/learn-3-failed-rollback.md)
- [learn-4: A learner lost labels after more than 200 missed rounds](bugs/learn-4-long-absence.md)
- [learn-5: A refused checkpoint changed the learner](bugs/learn-5-refused-checkpoint.md)
- [learn-6: A checkpoint of rounds that were decided again was accepted](bugs/learn-6-checkpoint-of-another-chain.md)
- [learn-7: Deleted text was still voted](bugs/learn-7-deleted-text.md)
- [learn-8: Elected words did not reach phones that kept an earlier model](bugs/learn-8-elected-words.md)
- [learn-9: The loop trusted a peer that was catching up](bugs/learn-9-status-while-catching-up.md)
- [learn-10: Reordered columns were misread](bugs/learn-10-reordered-columns.md)
- [learn-11: The bridge merged modules with other frozen parameters or layers](bugs/learn-11-frozen-parameters.md)
- [learn-12: An export had the merge of a round that was rolled back](bugs/learn-12-export-after-rollback.md)
- [learn-13: A keyboard kept a model that was worse than its baseline](bugs/learn-13-two-baselines.md)
- [learn-14: A model was judged on text that it had learned](bugs/learn-14-held-out-leak.md)
- [learn-15: Labels for unknown words inflated the reported gain](bugs/learn-15-unknown-labels.md)
- [learn-16: An estimator failed on probes on which it should abstain](bugs/learn-16-probes-without-evidence.md)
- [learn-17: One emoji was several words, and some vanished](bugs/learn-17-emoji-spellings.md)
- [learn-18: `--prefix` missed Korean keystrokes and a capital sigma](bugs/learn-18-partly-typed-words.md)
- [learn-19: A link or a library loop bypassed the checkpoint's lock](bugs/learn-19-checkpoint-lock.md)
- [learn-20: A bridge vote exceeded its budget](bugs/learn-20-bridge-budget.md)
- [learn-30: An exported network ranked `<unknown>` first](bugs/learn-30-onnx-markers.md)
- [learn-31: A pipeline that selects columns by name was refused](bugs/learn-31-columns-by-name.md)
- [learn-32: Padded logits crashed a keyboard](bugs/learn-32-padded-logits.md)
- [learn-33: Labels decoded wrongly with 32-bit indices](bugs/learn-33-32-bit-cells.md)
- [learn-34: `membership install` broke the lock of `learn train`](bugs/learn-34-lock-on-replaced-file.md)
- [learn-35: One huge value made a learner vote on every probe](bugs/learn-35-huge-feature-values.md)
- [learn-36: The example elected wrong labels from unsigned features](bugs/learn-36-unsigned-features.md)
- [learn-37: A learner without rows lost its model at a restart](bugs/learn-37-round-without-labels.md)
- [learn-38: An exception of `get_state` was no `LearnerError`](bugs/learn-38-get-state-errors.md)
- [learn-39: The loop gave up while a round waited for a cohort of phones](bugs/learn-39-cohort-of-phones.md)
- [learn-40: `class_weight` was applied to another class](bugs/learn-40-class-weight.md)
- [learn-41: A late learner could not pass a round whose labels are lost](bugs/learn-41-lost-labels.md)
- [learn-42: a forked worker locked a loop out of its own checkpoint](bugs/learn-42-forked-worker-keeps-lock.md)
- [learn-43: class parameters hit another class on a peer that lacks one](bugs/learn-43-parameters-with-missing-classes.md)
- [learn-44: `predict_names` turned an abstention into the last class](bugs/learn-44-name-of-an-abstention.md)
- [learn-45: the bridge merged modules with other settings or unsaved buffers](bugs/learn-45-settings-and-unsaved-buffers.md)
- [learn-46: An unreadable text displaced both stored models](bugs/learn-46-unreadable-text.md)
- [learn-47: A phone's learner does not pass a lost round](bugs/learn-47-lost-labels-on-a-phone.md)
- [learn-48: An older model of a format-1 checkpoint is judged without its merges](bugs/learn-48-merges-of-format-1.md)
- [learn-49: A round without labels made a `FeatureLearner` forget its labels](bugs/learn-49-round-without-labels.md)
- [learn-50: with unsorted class names, a threshold applied to the opposite class](bugs/learn-50-order-of-class-names.md)
- [learn-51: weights inside `OneVsRestClassifier` were dropped](bugs/learn-51-weights-of-binary-members.md)
- [learn-52: a frozen classifier voted the wrong class](bugs/learn-52-frozen-classifier.md)
- [learn-53: after a deletion, the keyboard was judged on text that it had voted](bugs/learn-53-voted-text-is-held-out.md)
- [learn-54: the bridge merged layers with other activation functions](bugs/learn-54-activation-functions.md)
- [learn-55: a checkpoint could not be saved under a native application's signal handler](bugs/learn-55-native-signal-handler.md)
- [learn-56: a learner that started while its peer slept gave up after one hour](bugs/learn-56-peer-sleeps-at-the-start.md)
- [learn-57: `learn train` did not restart while its text was deleted](bugs/learn-57-restart-without-text.md)
- [learn-58: After an edit, `evaluate` judged other weights than `predict` used](bugs/learn-58-judged-model-is-not-the-predicting-one.md)
- [learn-59: a scorer optimized the opposite class](bugs/learn-59-classes-in-scorers.md)
- [learn-60: the translation of scorers broke estimators that had worked](bugs/learn-60-scorers-that-need-no-translation.md)
- [learn-61: voted text could still be held out](bugs/learn-61-gaps-in-the-voted-text.md)
- [learn-100: voted messages were held out after they had moved](bugs/learn-100-moved-voted-text-is-held-out.md)
- [learn-101: `TorchLearner` failed late or obscurely on three kinds of input](bugs/learn-101-torch-modules-fail-late.md)
- [learn-110: after deletions, new messages counted as voted, so that no model was compared](bugs/learn-110-new-messages-count-as-voted.md)
- [learn-170: unfreezing a layer corrupted every peer's merged parameters](bugs/learn-170-rows-shift-after-unfreezing.md)
- [learn-171: `TorchLearner` changed the meaning of its inputs by converting them](bugs/learn-171-dtype-conversions.md)
- [learn-172: one final label of a rare class stopped a `SklearnLearner` for good](bugs/learn-172-rare-label-stops-estimator.md)
- [learn-173: `TorchLearner` updated the statistics of frozen batch normalization](bugs/learn-173-frozen-batch-norm-updated.md)
- [learn-174: modules with different extra state had one architecture](bugs/learn-174-extra-state-missing-from-digest.md)
- [learn-210: `TorchLearner` voted from integers that had wrapped around](bugs/learn-210-dtype-check-covered-one-batch.md)
- [learn-211: a `SklearnLearner` omitted its private rows, and voted other classes near them](bugs/learn-211-private-class-omitted.md)
- [learn-212: a keyboard without held-out text used no further labels, and lost its offsets](bugs/learn-212-keyboard-stopped-learning.md)
- [learn-213: a keyboard whose text ends with voted messages neither compares models nor fits offsets](bugs/learn-213-no-comparison-after-reordering.md)
- [learn-214: `TorchLearner` mishandled a layer without parameters, a wrapper, and a non-persistent sparse buffer](bugs/learn-214-three-module-variants.md)
- [learn-250: the dtype check refused working modules](bugs/learn-250-dtype-check-refused-working-modules.md)
- [learn-251: an evaluation showed a gain without labels](bugs/learn-251-baseline-without-offsets.md)
- [learn-252: no fallback to the private rows with many columns](bugs/learn-252-fallback-with-many-columns.md)
- [learn-253: a learner stops if its estimator refuses the classes of most rows](bugs/learn-253-most-rows-in-refused-classes.md)
- [learn-254: without held-out text, an evaluation can overstate the gain of labels](bugs/learn-254-baseline-with-the-model-offsets.md)
- [learn-255: the dtype check refused two more working modules](bugs/learn-255-dtype-check-shared-its-batches.md)
- [learn-300: every server could read a word that one user had typed twice](bugs/learn-300-votes-spell-private-words.md)
- [learn-301: the letters of `Quenvark!92` reached other phones](bugs/learn-301-password-letters-are-published.md)
- [learn-302: suggestions were misspelled or fragments, and right prefixes found nothing](bugs/learn-302-misspelled-suggestions.md)
- [learn-303: half a character disabled the whole private text](bugs/learn-303-damaged-line-disables-text.md)
- [learners-1: phones cannot vote after a revert to the first task](bugs/learners-1-revert-to-the-first-task.md)
- [learners-2: a revert leaves a checkpoint without its task](bugs/learners-2-revert-deletes-the-checkpoints-task.md)
- [learners-3: the fleet elects a word that nobody has typed](bugs/learners-3-java-spells-with-another-trie.md)
- [learners-4: a keyboard on a task of 0.2.0 refuses every new task](bugs/learners-4-old-tokenizer-refuses-new-tasks.md)
- [learners-5: the dashboard decoded old accuracies with the open task](bugs/learners-5-accuracy-of-another-task.md)
- [learners-6: a lower minimum of votes stops the phones for good](bugs/learners-6-lower-minimum-stops-the-phones.md)
- [learners-7: a learner on an outbound-only peer cannot pass two switches](bugs/learners-7-outbound-peer-lacks-earlier-tasks.md)
- [learners-8: after a revert, no learner with a fixed task can vote](bugs/learners-8-revert-locks-out-fixed-learners.md)
- [learners-9: Java and Python split ordinary English differently](bugs/learners-9-java-splits-english-differently.md)
- [learners-10: one round with a minimum of 1 stops a Java keyboard for good](bugs/learners-10-java-stops-at-a-round-without-exponents.md)
- [learners-11: `learn visit` skips the rounds that another program has passed](bugs/learners-11-peer-run-makes-a-learner-skip-rounds.md)
- [learners-12: a switch comes a round late](bugs/learners-12-switch-ignores-the-last-reports.md)
- [learners-13: a sleeping phone skips the rounds of a returning task](bugs/learners-13-rounds-of-a-returning-task-are-skipped.md)
- [learners-14: `learn visit` accepts a checkpoint of replaced rounds](bugs/learners-14-checkpoint-of-replaced-rounds.md)
- [learners-15: a vote for one task is counted under another](bugs/learners-15-refused-checkpoint-changes-the-task.md)
- [learners-16: a keyboard with its own tokenizer votes below its minimum](bugs/learners-16-keyboard-votes-below-its-minimum.md)
- [learners-17: `task publish` refuses a task with its own tokenizer](bugs/learners-17-publish-refuses-an-own-tokenizer.md)
- [limits-1: a large tally ended each proposer in turn](bugs/limits-1-large-manifest-ends-proposers.md)
- [limits-2: without link rates, one lost server stalled a large round until its abort](bugs/limits-2-lost-server-stalls-a-large-round.md)
- [limits-3: one read of a tally took a server above its documented memory](bugs/limits-3-tally-read-exceeds-the-memory.md)
- [limits-4: a permission for an index of 10,000,000 or more was refused](bugs/limits-4-permission-of-a-high-index.md)
- [limits-5: confirmations loaded hundreds of old heights in one event](bugs/limits-5-old-heights-block-the-event-loop.md)
- [limits-6: phones that returned late got four confirmations a second](bugs/limits-6-late-phones-share-four-reads.md)
- [limits-7: with the default expiry, vanished phones stopped the rounds](bugs/limits-7-default-expiry-stops-the-rounds.md)
- [limits-8: the end of the retention did unbounded work in one event](bugs/limits-8-expiry-in-one-event.md)
- [limits-9: the tally timeout aborted a tally that was advancing](bugs/limits-9-tally-timeout-ends-advancing-work.md)
- [limits-10: the decision waited for a holder that counts slowly](bugs/limits-10-decision-waits-for-a-slow-holder.md)
- [limits-11: a lost server made the others count earlier batches again (open for two servers)](bugs/limits-11-lost-server-causes-a-recount.md)
- [limits-12: one commit deleted all blobs of a sum](bugs/limits-12-blobs-deleted-in-one-commit.md)
- [limits-13: a server with a new disk blocked itself and another, and caused a recount](bugs/limits-13-new-disk-blocks-and-recounts.md)
- [limits-907: a quiet round exceeded its budget of messages](bugs/limits-907-quiet-round-exceeds-its-budget.md)
- [limits-930: a substitute restores the slice of a holder that has returned](bugs/limits-930-substitute-restores-the-slice-of-a-returned-holder.md)
- [mass-1: the fastest 30% took a tally that had "full redundancy"](bugs/mass-1-fastest-servers-hold-everything.md)
- [mass-2: with several cells, returned servers held no votes](bugs/mass-2-returned-servers-hold-no-votes.md)
- [mass-3: a returned outbound-only voter was known only to its lost leaders](bugs/mass-3-returned-voter-is-not-awaited.md)
- [mass-4: an abort listed a running voter as absent](bugs/mass-4-abort-omits-idle-voter.md)
- [mass-5: a second dropout aborted the attempt](bugs/mass-5-second-dropout-aborts.md)
- [mass-6: three losses of acknowledged votes that had not been traced](bugs/mass-6-votes-lost-in-leads.md)
- [min-1: a cut-off 20% of the registry finalized the open round](bugs/min-1-minority-finalizes.md)
- [min-2: after a removal, a cut-off minority finalized round after round](bugs/min-2-minority-by-removals.md)
- [min-3: losing 3 of 5 servers stalled the other 70%](bugs/min-3-dead-servers-stall-the-fleet.md)
- [min-50: Confirmations stay on a relay that reaches no other server](bugs/min-50-confirmations-on-a-cut-off-relay.md)
- [min-51: the removal of a running phone is refused](bugs/min-51-running-phone-counts-as-silent.md)
- [min-52: a server below a partly connected root never learned that a round was final](bugs/min-52-server-misses-finality.md)
- [min-160: a cut-off minority removed recently enrolled phones, and then finalized](bugs/min-160-minority-removes-recent-joins.md)
- [min-161: after removals and one join, exactly half of the peers finalized](bugs/min-161-join-after-removals.md)
- [min-162: confirmations stayed on a cell leader that reached no quorum](bugs/min-162-confirmations-on-a-cut-off-leader.md)
- [min-163: a phone that a round's decision registered was ready before it had confirmed that round](bugs/min-163-new-phone-is-ready-before-it-confirms.md)
- [operator-1: a repeated import registered a whole fleet twice](bugs/operator-1-import-registers-phones-twice.md)
- [operator-2: replacing the servers lost the file of the open task](bugs/operator-2-removal-loses-task-file.md)
- [operator-3: a round never became final after its servers were restored](bugs/operator-3-restore-loses-confirmations.md)
- [operator-4: revoking a duplicate index removed the registered phone](bugs/operator-4-revocation-hits-the-registered-phone.md)
- [operator-5: phones ignored a recovery's list that reused a sequence](bugs/operator-5-reused-list-sequence.md)
- [operator-6: after a killed recovery, no list was published](bugs/operator-6-killed-recovery-publishes-no-list.md)
- [operator-8: a recovery with an old ledger left all gateways silent](bugs/operator-8-old-ledger-skips-the-list.md)
- [operator-9: a restarted proposer listed voters as not voted](bugs/operator-9-attendance-lacks-votes.md)
- [operator-10, pages-7: lists of absent peers named the wrong ones](bugs/operator-10-returned-phone-listed-as-absent.md)
- [operator-11: a recovery could not repeat a removal that had needed `--confirm-loss`](bugs/operator-11-recovery-drops-removal-options.md)
- [operator-12: a recovery's list needed servers that the chain lacked](bugs/operator-12-recovery-lists-unregistered-servers.md)
- [operator-13: a phone of 0.2.0 never registered after a replacement of the servers](bugs/operator-13-key-sent-to-removed-server.md)
- [operator-14: two uploads of tasks delete each other](bugs/operator-14-uploads-delete-each-other.md)
- [operator-15: `cluster recover` on a healthy network made phones discard their votes](bugs/operator-15-needless-recovery-list.md)
- [operator-16: a command that had timed out could not be repeated](bugs/operator-16-repeated-order-is-refused.md)
- [operator-17: a peer could not start while a backup was reading its database](bugs/operator-17-start-during-backup.md)
- [operator-19: the first list failed after a server of 0.2.0 was replaced](bugs/operator-19-first-list-has-removed-server.md)
- [operator-21: the upgrade applied while a server was being rolled back](bugs/operator-21-rolled-back-server-exits.md)
- [operator-22: a slow backup had neither the votes nor their sum](bugs/operator-22-slow-backup-lacks-sum.md)
- [operator-23: a recovery applied a settings order that the network had refused](bugs/operator-23-recovery-applies-a-refused-order.md)
- [operator-24: a backup copied a damaged blob](bugs/operator-24-backup-copies-damaged-blob.md)
- [operator-25: orders waited for the whole straggler timeout](bugs/operator-25-straggler-wait-delays-orders.md)
- [operator-26: a network without phones could not lower two settings after replacing its servers](bugs/operator-26-replaced-servers-block-orders.md)
- [operator-27: `--not-voted` listed a voter that had gone offline](bugs/operator-27-offline-voter-listed-as-not-voted.md)
- [operator-28: a refused removal blocked the phone's ticket and every import with its key](bugs/operator-28-refused-removal-revokes-the-key.md)
- [ops4-1 and ops4-2: a server list below the task's minimum stopped the keyboards for good](bugs/ops4-1-list-below-the-task-minimum.md)
- [ops4-3: an order applied after "the order is refused, and nothing changes"](bugs/ops4-3-refused-retry-applies.md)
- [ops4-4: after a recovery, `learn visit` blamed the network's task](bugs/ops4-4-visit-blames-the-task-after-a-recovery.md)
- [ops-1: revoking a duplicate removed the registered device](bugs/ops-1-revoking-duplicate-removes-other.md)
- [ops-2: `keys rotate` replaced a link to the operator key](bugs/ops-2-rotation-replaces-link.md)
- [ops-3: a failed key command had taken effect without saying so](bugs/ops-3-failed-key-command.md)
- [ops-4: `audit` passed a forked network](bugs/ops-4-audit-passes-fork.md)
- [ops-5: `install` ignored a certificate with a new index](bugs/ops-5-second-certificate-ignored.md)
- [ops-6: a refused removal dropped its servers from all later contacts](bugs/ops-6-refused-removal-drops-contacts.md)
- [ops-7: `stop` ended another network's peer, and `export` copied a running one](bugs/ops-7-peers-found-by-command-line.md)
- [ops-8: `sign --peer` issued an index twice](bugs/ops-8-signer-trusts-stale-peer.md)
- [ops-9: `audit` failed a correct round](bugs/ops-9-audit-with-shared-api-port.md)
- [ops-10: a removed device showed as `catching_up`](bugs/ops-10-removed-device.md)
- [ops-11: two devices with one index were taken for one key](bugs/ops-11-duplicate-index-as-duplicate-key.md)
- [ops-12: `sign` created a cohort from another letter case](bugs/ops-12-cohort-spelling.md)
- [ops-13: one index near 2^20 doubled every peer's memory](bugs/ops-13-large-index-memory.md)
- [ops-20: a killed `cluster init` left an existing directory incomplete](bugs/ops-20-interrupted-init.md)
- [ops-21: a roster in another single-byte encoding is misread](bugs/ops-21-single-byte-encodings.md)
- [ops-22: two demos could choose one port](bugs/ops-22-demos-share-a-port.md)
- [ops-23: an integer `straggler_timeout_seconds` was said to change the genesis digest](bugs/ops-23-integer-timeout.md)
- [ops-30: `keys submit` hid a skipped revocation](bugs/ops-30-overtaken-key-order.md)
- [ops-31: SIGHUP interrupted a peer in the middle of an event](bugs/ops-31-hangup-inside-an-event.md)
- [ops-50: after a recovery, every signing command failed](bugs/ops-50-ledger-of-an-abandoned-chain.md)
- [ops-51: a recovery silently reverted a key revocation and a removal](bugs/ops-51-recovery-reverts-revocations.md)
- [ops-52: `audit` failed a correct network whose first peer was cut off](bugs/ops-52-audit-through-a-cut-off-peer.md)
- [ops-53: the manual's backups could not restart a network that had lost every server](bugs/ops-53-no-server-key-is-left.md)
- [ops-54: `peer run` could ignore a SIGTERM during its start](bugs/ops-54-signal-lost-at-start.md)
- [ops-60: commands timed out without naming the missing quorum](bugs/ops-60-timeouts-without-a-cause.md)
- [ops-61: a phone that the servers refused reported `isolated`](bugs/ops-61-void-certificate-as-isolated.md)
- [ops-62: phones gave an abandoned chain to a server with a new disk](bugs/ops-62-abandoned-chain-returns.md)
- [ops-63: a peer with a full disk called any vote of a final round pending](bugs/ops-63-pending-vote-in-a-final-round.md)
- [ops-70: a wait for confirmations hid the loss of most disks](bugs/ops-70-no-quorum-during-confirmations.md)
- [ops-71: the ledger did not know the peers that a recovery had removed](bugs/ops-71-lost-peers-not-in-the-ledger.md)
- [ops-72: `cluster recover` reported a recovery of a healthy network](bugs/ops-72-ordinary-decision-as-recovery.md)
- [ops-73: a dead server's removal waited although `first_missing_round` had been null](bugs/ops-73-removal-after-a-disk-replacement.md)
- [ops-100: a peer that was paused when `cluster start` returned exited](bugs/ops-100-paused-peer-exits-with-its-launcher.md)
- [ops-101: `audit` failed a correct round if one phone could not fetch its labels](bugs/ops-101-audit-fails-for-a-phone-without-labels.md)
- [ops-102: a recovery decided a final round again although a running phone had it](bugs/ops-102-recovery-misses-a-running-phone.md)
- [ops-103: an enrollment key signed a second spelling of a cohort](bugs/ops-103-enrollment-key-lacks-cohorts.md)
- [ops-104: a repeated `cluster recover` did not report reverted key orders](bugs/ops-104-repeated-recovery-hides-key-orders.md)
- [ops-160: while a round awaited confirmations, `membership list` omitted a peer and `cluster recover` named the wrong round](bugs/ops-160-commands-during-confirmations.md)
- [ops-161: dozens of aborts in one round overload the servers of a large fleet](bugs/ops-161-many-aborts-overload-servers.md)
- [ops-190: lost recent labels made a recovery impossible](bugs/ops-190-lost-labels-block-recovery.md) (superseded by [the codec's reset](decisions/codec-reset.md))
- [ops-191: discarding rounds hid the kept one, or a server's own join](bugs/ops-191-discarded-rounds.md) (superseded by [the codec's reset](decisions/codec-reset.md))
- [ops-300: the documented cleanup removed every original server](bugs/ops-300-refused-batch-removes-the-servers.md)
- [ops-301: the status showed wrong vote counts](bugs/ops-301-status-showed-wrong-counts.md)
- [ops-610: a server list could promise a minimum that an earlier order lowers](bugs/ops-610-server-list-ignored-unrecorded-orders.md)
- [ops-620: the task of a failed command replaced one that was published after it](bugs/ops-620-failed-command-replaces-a-confirmed-task.md)
- [orders-40: a concurrent command submitted an order that was reported as refused](bugs/orders-40-concurrent-command-submits-a-refused-order.md)
- [outside-1: a Python phone on an IPv6-only network could not connect](bugs/outside-1-ipv6-only-phone.md)
- [outside-2: a published TLS root disconnected phones for good](bugs/outside-2-tls-root-strands-phones.md)
- [outside-3: the procedure for a lost volume silently disabled the gateway](bugs/outside-3-restore-disables-gateway.md)
- [outside-5: nothing reported an expired gateway certificate](bugs/outside-5-certificate-expiry-unreported.md)
- [outside-6: a repeated vote never completed behind a round-robin proxy](bugs/outside-6-round-robin-blocks-vote.md)
- [outside-7: a backup succeeded without the blobs that it could not list](bugs/outside-7-backup-omits-unlistable-blobs.md)
- [outside-8: a phone with an early clock could not connect](bugs/outside-8-early-clock.md)
- [outside-9: a host name with an underscore excluded Java phones](bugs/outside-9-underscore-in-host.md)
- [outside-12: a stopped peer on a read-only mount could not be backed up](bugs/outside-12-backup-of-read-only-mount.md)
- [outside-13: one I/O error reset a phone's state](bugs/outside-13-stat-error-resets-state.md)
- [page-1: a stall was called a usual wait](bugs/page-1-stall-called-usual-wait.md)
- [page-2: a dead cohort was hidden among more than 12](bugs/page-2-dead-cohort-hidden.md)
- [page-3: an outage named no missing peer](bugs/page-3-outage-names-no-peer.md)
- [page-4: the dashboard contradicted itself or left things unexplained](bugs/page-4-contradictory-sentences.md)
- [page-5: the demo's report was misleading](bugs/page-5-demo-report.md)
- [page-50: the dashboard hid the cohort that blocked the round](bugs/page-50-blocking-cohort-hidden.md)
- [page-51: a stall without a trusted quorum needed "no action"](bugs/page-51-untrusted-quorum-before-the-first-vote.md)
- [page-52: the status waited for phones after all of them had voted](bugs/page-52-target-beyond-the-phones.md)
- [page-53: a lost round hid the label shares of all older rounds](bugs/page-53-lost-round-hides-older-shares.md)
- [page-54: a running dashboard showed a round that a recovery had decided again](bugs/page-54-abandoned-round-stays.md)
- [page-55: the critical alert missed a stall, and fired in a healthy network](bugs/page-55-critical-alert-counts-peers.md)
- [pages-2, pages-4: a phone had no traffic counters, and no dashboard](bugs/pages-2-phones-report-no-traffic.md)
- [pages-3, 6 and 8: smaller errors of the dashboard and of `cluster status`](bugs/pages-3-misleading-dashboard.md)
- [pages-5: a restart hid a stall for a whole period](bugs/pages-5-restart-hides-a-stall.md)
- [phones-1: `learn visit` renamed a file that is no checkpoint](bugs/phones-1-other-file-taken-for-a-checkpoint.md)
- [phones-2: `learn visit` passed a round on one server's `labels_lost`](bugs/phones-2-one-server-declares-labels-lost.md)
- [phones-3 and phones-4: a repaired state forgot the phone's chain](bugs/phones-3-repaired-state-forgets-its-chain.md)
- [phones-5 and phones-6: what a state of 0.3.0 does not record](bugs/phones-5-old-state-keeps-rounds-of-a-lost-list.md)
- [phones-9: `learn visit` fetched old rounds before it confirmed](bugs/phones-9-old-rounds-delay-a-confirmation.md)
- [phones-10: a new running phone was ready with the counts of the genesis](bugs/phones-10-ready-status-with-the-counts-of-the-genesis.md)
- [phones-11: three leads of the last tester of the clients](bugs/phones-11-three-leads-of-the-last-tester.md)
- [phonetest-1: phones stayed with one gateway of a shared name](bugs/phonetest-1-shared-name-pins-one-gateway.md)
- [phonetest-2 to 4: further server lists that strand a phone](bugs/phonetest-2-lists-that-strand-a-phone.md)
- [pilot-1: new phones that ship the announced task stop the rounds](bugs/pilot-1-new-phones-with-the-announced-task.md)
- [pilot-2: a visit votes text that its user has deleted](bugs/pilot-2-visit-votes-deleted-text.md)
- [pilot-3: a mistyped removal locked out a future phone](bugs/pilot-3-removal-of-an-unissued-index.md)
- [pilot-4: a cohort minimum waits for servers that never vote](bugs/pilot-4-cohort-minimum-waits-for-servers.md)
- [record-1: a `Final` voids the confirmed loss of a server that has voted (open)](bugs/record-1-final-voids-a-confirmed-loss.md)
- [record-2: a running phone answered 202 for a vector that it had refused](bugs/record-2-refused-vector-became-pending.md)
- [record-3: a running phone lost its vote while it tried a paused gateway](bugs/record-3-phone-fails-over-to-a-paused-gateway.md)
- [recovery-31: signed reads hid a duplicate index, so its revocation removed the registered phone](bugs/recovery-31-signed-read-hides-a-duplicate-index.md)
- [recovery-32: a phone that was updated between two recoveries kept replaced labels](bugs/recovery-32-updated-phone-keeps-rounds-of-a-lost-list.md)
- [recovery-33: a running learner waited for a round that needed its own vote](bugs/recovery-33-running-learner-waits-for-a-replaced-round.md)
- [recovery-34: after a recovery, a phone of 0.3.0 stopped all gateways](bugs/recovery-34-old-phone-stops-the-gateways.md)
- [recovery-35: labels that were fetched on demand survived the remedy for a rollback](bugs/recovery-35-fetched-labels-survive-a-discard.md)
- [recovery-36: a repeated recovery dropped the revocation of an enrollment key](bugs/recovery-36-second-recovery-drops-a-revocation.md)
- [recovery-37: an interrupted order for signed reads escaped its check](bugs/recovery-37-interrupted-order-escapes-its-check.md)
- [recovery-38: a label archive that was ahead of the servers was not compared](bugs/recovery-38-archive-ahead-of-the-servers.md)
- [recovery-41: the first round after a recovery published labels of one vote](bugs/recovery-41-first-round-has-the-old-minimum.md)
- [recovery-42: a repeated quorum order was refused, with its other settings](bugs/recovery-42-refused-quorum-reverts-other-settings.md)
- [recovery-43: a recovery did not name a task file that no backup has](bugs/recovery-43-missing-task-file-is-not-named.md)
- [recovery-44: no server list followed a killed recovery whose server had restarted](bugs/recovery-44-restart-forgets-an-adopted-ballot.md)
- [recovery-45: after an adopted proposal, a withdrawn settings order applied](bugs/recovery-45-adopted-proposal-lacks-the-withdrawal.md)
- [recovery-46: the recovered round had a target that the operator had lowered again](bugs/recovery-46-recovered-round-waits-for-an-undone-target.md)
- [recovery-47: the recovered round has the target and the timeouts of the backup](bugs/recovery-47-recovered-round-has-the-target-of-the-backup.md)
- [reports-1: an accepted URL disconnected phones](bugs/reports-1-url-published-as-typed.md)
- [reports-2: an enrollment key installed an obsolete server list](bugs/reports-2-enrollment-key-obsolete-list.md)
- [reports-3: `gateway publish --add` could stop all receipts](bugs/reports-3-list-without-a-running-quorum.md)
- [reports-4: a Java phone kept a void ticket](bugs/reports-4-java-keeps-void-ticket.md)
- [reports-5: deleting a damaged state disconnected a Java phone](bugs/reports-5-java-reset-loses-list.md)
- [reports-6: one URL for all gateways hid a permanent error](bugs/reports-6-shared-url-hides-refusal.md)
- [reports-7: `--listen [::]:PORT` refused IPv4](bugs/reports-7-ipv6-wildcard.md)
- [reports-8: on a JDK, the Java phone tried one address of a name](bugs/reports-8-java-first-address.md)
- [reports-9: one of two concurrent `gateway publish` reported a false failure](bugs/reports-9-concurrent-publish-fails.md)
- [ret-1: a short pause of a leaving server lost final labels](bugs/ret-1-paused-leaving-server.md)
- [ret-2: a reboot after `submit` skipped the handover](bugs/ret-2-restart-after-submit.md)
- [ret-3: the handover ignored a new server that was down](bugs/ret-3-stopped-new-server.md)
- [ret-4: a paused submitter ended the handover](bugs/ret-4-paused-submitter.md)
- [ret-5: removing stopped servers destroyed tallies, and `submit` reported success](bugs/ret-5-stopped-servers.md)
- [ret-6: a stop within 1 s of a removal ended the network](bugs/ret-6-stop-after-removal.md)
- [ret-7: after a clean replacement of the servers, a loss of 30% took tallies](bugs/ret-7-uneven-repairers.md)
- [ret-8: joins added no redundancy to old rounds](bugs/ret-8-joins-add-no-redundancy.md)
- [ret-9: replacing disks by the manual lost recreated fragments](bugs/ret-9-absence-from-the-chain.md)
- [ret-10: a round from an outage did not survive a loss of 30%](bugs/ret-10-round-from-an-outage.md)
- [ret-11: one replaced disk lost a tally with small cells](bugs/ret-11-cells-of-one-holder.md)
- [ret-12: `first_missing_round` was null on a peer that was not ready](bugs/ret-12-null-while-not-ready.md)
- [ret-13: lost labels blocked the replacement of disks, and a lost tally was not reported](bugs/ret-13-lost-rounds.md)
- [ret-14: a refused batch cancelled an accepted removal](bugs/ret-14-refused-batch.md)
- [ret-15: `submit` printed "applied" for a removal that was dropped](bugs/ret-15-dropped-removal.md)
- [ret-16: a batch that included the submitting peer was half applied](bugs/ret-16-batch-with-submitter.md)
- [ret-17: phones that slept through a server replacement were stranded](bugs/ret-17-stranded-phones.md)
- [ret-18: after one round's labels were lost, a handover lost those of all others](bugs/ret-18-lost-round-in-handover.md)
- [ret-19: removing 160 of 170 servers made tallies unreadable](bugs/ret-19-large-removal-batch.md)
- [ret-30: a handover ignored the acknowledged votes of the open round](bugs/ret-30-open-round-votes.md)
- [ret-31, ret-32: after an outage, one disk had the only copy while `first_missing_round` was null](bugs/ret-31-returned-server-has-no-share.md)
- [ret-33: a stopped server was removed with the only copy of the open round's votes](bugs/ret-33-removal-without-a-carry-over.md) (superseded by [the ledger](decisions/ledger.md))
- [ret-34: a wiped peer could not find the replaced servers](bugs/ret-34-wiped-peer-lacks-contacts.md)
- [ret-35: a lost tally that a backup brought back was never repaired](bugs/ret-35-lost-tally-returns.md)
- [ret-36: an unrecorded `--confirm-loss` was reported as recorded](bugs/ret-36-unrecorded-confirmation.md)
- [ret-37: a timeout had the words of a refusal](bugs/ret-37-timeout-worded-as-refusal.md)
- [ret-39: after a removal, `first_missing_round` stayed at the open round](bugs/ret-39-open-round-stays-missing.md)
- [ret-40: a refused batch was applied in part](bugs/ret-40-refused-batch-applied-in-part.md)
- [ret-41: a dead server suppressed the warning of stranded phones](bugs/ret-41-dead-server-counts-as-contact.md)
- [ret-42: a running server of a `--confirm-loss` batch was removed before its handover](bugs/ret-42-confirmation-outlives-an-answer.md)
- [ret-50: no warning of a stranded phone if an enrollment key signed the new servers](bugs/ret-50-index-order-hides-stranded-phone.md)
- [ret-51: an upgrade forgot a removal in progress](bugs/ret-51-upgrade-forgets-leaving-server.md)
- [ret-52: the server with the only copy reported null once the shares were assigned](bugs/ret-52-share-confirmations.md)
- [ret-53: a failed search counted as a finished carry-over](bugs/ret-53-failed-search.md)
- [ret-54: a tally was lost although every voter had its vote](bugs/ret-54-tally-lost-although-voters-have-it.md)
- [ret-55: an upgrade forgot a removal if the remaining server started late](bugs/ret-55-unsigned-removal-without-a-successor.md)
- [ret-60: during a handover, a round does not survive the loss of 30% of the registered peers](bugs/ret-60-margin-ignores-leaving-peers.md)
- [ret-70: after a short cut, a holder lacked a vote while `first_missing_round` was null](bugs/ret-70-short-cut-of-a-holder.md)
- [ret-71: nobody waited for the old holders of several cells, or of a large one](bugs/ret-71-old-holders-of-larger-networks.md)
- [ret-72: the status permitted the replacement of every disk, if the servers stayed down](bugs/ret-72-disk-of-a-stopped-server.md)
- [ret-73: a decision ended the wait for a server with a new disk](bugs/ret-73-omitted-server-with-a-new-disk.md)
- [ret-74: after a rolling restart, outbound-only phones kept `first_missing_round` set](bugs/ret-74-phone-reports-restarted-servers.md)
- [ret-75: a holder that had missed votes counted because the decision listed it](bugs/ret-75-listed-holder-lacks-votes.md)
- [ret-76: a cell of 12 or more servers ignored every unrepaired disk](bugs/ret-76-new-disks-of-a-large-cell.md)
- [ret-110: losing every copy of a recent round's labels stops the network for good](bugs/ret-110-lost-recent-labels-stop-the-network.md)
- [ret-240: a server does not fetch lost labels from running phones](bugs/ret-240-lost-labels-not-fetched-from-running-phones.md)
- [ret-241: discarded rounds return without their tallies](bugs/ret-241-discarded-rounds-return-without-tallies.md)
- [ret-280: a readable tally was reported as lost](bugs/ret-280-replaced-sum-reported-as-lost.md)
- [ret-420: a fold of the open round went on after the round's Final](bugs/ret-420-a-void-fold-goes-on.md)
- [retest6-1: at cluster version 7, a restored server that is no keeper never erased](bugs/retest6-1-restored-server-without-a-share-erases-nothing.md)
- [retest6-2: the replacement of a lost disk waited for a status that only it could clear](bugs/retest6-2-lost-disk-waits-for-a-null-status.md)
- [retest7-1: a second recovery applied the settings of a withdrawn order](bugs/retest7-1-second-recovery-applies-a-withdrawn-order.md)
- [retest7-2: a recovery lowered the minimum of votes to that of a refused order](bugs/retest7-2-refused-order-lowers-the-minimum.md)
- [retest7-3: a concurrent command published the server list of a refused order](bugs/retest7-3-concurrent-command-submits-a-refused-list.md)
- [retest8-1 and retest8-2: faults of the copy of a phone's state](bugs/retest8-1-faults-of-the-copy-of-a-state.md)
- [retest8-4 to retest8-7: four faults of the repair of phones](bugs/retest8-4-four-faults-of-the-repair-of-phones.md)
- [retest9-1: a delegate with partial links cost a fully connected phone its round](bugs/retest9-1-delegate-of-a-phone-misses-holders.md)
- [retest9-2: vote-179 recurred once a round had been open for minutes](bugs/retest9-2-long-wait-hides-a-cut-off-gateway.md)
- [retest10-1: the recovered round had a target that no lost round had](bugs/retest10-1-recovered-round-has-an-undone-target.md)
- [retest10-2: the target of an adopted proposal stalled the recovered round](bugs/retest10-2-adopted-target-stalls-the-round.md)
- [retest10-3: a recovery withdrew the correction of a retention, and tallies were deleted](bugs/retest10-3-corrected-retention-returns.md)
- [retest10-4: a repeated `settings set` published the server list of a refused order](bugs/retest10-4-retry-publishes-a-refused-list.md)
- [retest10-5: a second recovery repeated a quorum that was refused after the first (open)](bugs/retest10-5-refused-quorum-returns.md)
- [retest11-1: `cluster status` called a ready phone unresponsive](bugs/retest11-1-first-status-of-a-phone-takes-ten-seconds.md)
- [retest11-2: a learner refused its own checkpoint](bugs/retest11-2-checkpoint-with-an-equivalent-digest.md)
- [retest11-3: the kept copy of a damaged state took a phone's last space](bugs/retest11-3-damaged-file-takes-the-last-space.md)
- [retest12-1: a paused second delegate cost a phone its round](bugs/retest12-1-silent-second-delegate.md)
- [retest12-2: a leader that falls silent just before the straggler timeout costs a phone its round](bugs/retest12-2-late-vote-of-a-phone-with-a-lost-leader.md)
- [retest13-2, retest13-3: a recovery did not keep the retention or the minimum](bugs/retest13-2-adopted-order-loses-its-correction.md)
- [retest-1: an acknowledged vector got `already_voted` after a lost disk](bugs/retest-1-acknowledged-vector-gets-already-voted.md)
- [retest-2: a needless recovery still deleted an applied order from the ledger](bugs/retest-2-needless-recovery-changes-the-ledger.md)
- [retest-3: the manual omitted that gateways of 0.3.0 still deny an old counted vote](bugs/retest-3-old-gateway-denies-a-counted-vote.md)
- [retest-4: a proposer without a report did not await a cut-off gateway's phone](bugs/retest-4-new-proposer-forgets-a-silent-gateway.md)
- [retest-21: a deferred order overrode a newer one](bugs/retest-21-deferred-order-overrides-a-newer-one.md)
- [retest-22: a repeated confirmation removed running servers without a handover](bugs/retest-22-repeated-confirmation-skips-the-handover.md)
- [retest-23: a deferred upgrade refused its own remedy](bugs/retest-23-deferred-upgrade-refuses-its-remedy.md)
- [retest-24: one server without links to the others aborted their attempt, and became the only holder](bugs/retest-24-isolated-server-takes-all-roles.md)
- [retest-31, 32, 34 and 35: faults of the repair of a damaged phone](bugs/retest-31-faults-of-the-repair-of-phones.md)
- [retest-33: a gateway that the proposer had never heard delayed every round](bugs/retest-33-unheard-gateway-delays-every-round.md)
- [retest-41: a server that was absent for over 10 minutes still erased the last votes](bugs/retest-41-former-keeper-erases-the-last-votes.md)
- [retest-42: an overtaken upgrade blamed the peers' release](bugs/retest-42-overtaken-upgrade-blames-the-release.md)
- [retest-43: wiped servers stayed `catching_up` in an idle network](bugs/retest-43-wiped-holders-taken-for-a-split.md)
- [scale-1: a steady stream of phones kept a round with its quorum open](bugs/scale-1-stream-of-phones-keeps-a-cell-open.md)
- [scale-20: returned servers stayed out of a long round](bugs/scale-20-returned-servers-stay-out.md)
- [security-900: cached TLS 1.2 secrets outlived the erasure of votes](bugs/security-900-tls-sessions-outlive-votes.md)
- [security-901: one address could take all handshakes of a peer's port](bugs/security-901-handshakes-have-no-limit-for-an-address.md)
- [security-902: anybody who reached a gateway read every round's labels](bugs/security-902-anybody-reads-the-labels.md)
- [sim-50: two checks of the simulator refused correct runs](bugs/sim-50-two-false-violations.md)
- [sim-400: a late request for a fold counted as a message without authorization](bugs/sim-400-late-fold-request-counted-as-refused.md)
- [speedtest-1: servers with overstated uplinks lost votes to declined uploads](bugs/speedtest-1-declined-uploads-of-large-votes.md)
- [storage-1: a round whose partial sum was lost stayed missing for ever](bugs/storage-1-lost-round-stays-missing.md)
- [tasks-31: the upgrade stops keyboards whose task spells nothing](bugs/tasks-31-upgrade-stops-keyboards-without-spelling.md)
- [tasks-32: `task publish` ignores a pending lower minimum](bugs/tasks-32-publish-ignores-a-pending-lower-minimum.md)
- [tasks-33: a damaged task file stops a Python learner for good](bugs/tasks-33-damaged-task-file-stops-a-learner.md)
- [tasks-34: a Java keyboard that lacks the task of its state never recovers](bugs/tasks-34-java-keyboard-lacks-the-task-of-its-state.md)
- [tasks-35: an announced task ends each Java visit with `OutOfMemoryError`](bugs/tasks-35-announced-task-exceeds-the-java-heap.md)
- [trust-1: one message from a modified phone forges a round](bugs/trust-1-one-phone-forges-a-round.md)
- [trust-2: a voter can make two vectors with one id](bugs/trust-2-short-vote-ids.md)
- [upgrade-31: a proposer of 0.3.0 never aborted for a blocked cell with an upgraded leader](bugs/upgrade-31-old-proposer-ignores-a-blocked-cell.md)
- [upgrade-32: the first height of version 8 needed all three holders of a cell](bugs/upgrade-32-first-round-needs-all-three-holders.md)
- [upgrade-33: a recovery withdrew settings that had applied before the upgrade](bugs/upgrade-33-old-ledger-lacks-verdicts.md)
- [upgrade-40: two new stored forms were written at cluster version 7](bugs/upgrade-40-two-stored-forms-lack-their-version.md)
- [vote-1: an abort drops acknowledged votes that can be rebuilt](bugs/vote-1-partial-link-drops-carried-vote.md)
- [vote-2: after an abort, a refused vector is counted in place of the acknowledged one](bugs/vote-2-abort-carries-refused-vector.md)
- [vote-3: a second vector blocks the carry-over of the first](bugs/vote-3-second-vector-blocks-carry-over.md)
- [vote-4: one TCP reset excludes a running voter](bugs/vote-4-reset-excludes-running-voter.md)
- [vote-5: one peer that reaches only the proposer aborts attempt after attempt](bugs/vote-5-partial-link-repeats-aborts.md)
- [vote-6: an attempt aborts for a vote that is not lost](bugs/vote-6-abort-for-vote-that-is-not-lost.md)
- [vote-7: a phone with an intact disk gets 202 for ever for a counted vote](bugs/vote-7-repeated-vote-pending-with-intact-disk.md)
- [vote-8: a second vector gets 202 for hours, or for ever](bugs/vote-8-second-vector-gets-no-definite-answer.md)
- [vote-9: a phone that reads a tally misses the next round](bugs/vote-9-tally-read-excludes-outbound-voter.md)
- [vote-19: an abort gave up a vote as corrupt whose fragments were only absent](bugs/vote-19-absent-vote-given-up-as-corrupt.md)
- [vote-30: votes are not carried over although a holder with a full copy has returned](bugs/vote-30-returned-holder-is-not-asked.md)
- [vote-31: the round stays undecided if the proposer and the leader crash during the proposal](bugs/vote-31-roles-lost-during-proposal.md)
- [vote-32: a round stays open after its first leader and proposer return](bugs/vote-32-both-backups-yield.md)
- [vote-33: a carry-over saturates thin links, and its timeout drops acknowledged votes](bugs/vote-33-slow-carry-over.md) (superseded by [the ledger](decisions/ledger.md))
- [vote-34: a leader's power loss between rounds excluded the running phones](bugs/vote-34-power-loss-between-rounds.md)
- [vote-35: a refused vector replaced the acknowledged one after an abort](bugs/vote-35-refused-vector-takes-the-slot.md)
- [vote-50: a server that reached only the phones aborted an attempt, which dropped acknowledged votes](bugs/vote-50-omitted-server-aborts-a-healthy-attempt.md)
- [vote-60: a vote of a final round was acknowledged before its admission was durable](bugs/vote-60-answer-before-fsync.md)
- [vote-100: the request that submitted a counted vote got 409 `vote_unknown`](bugs/vote-100-counted-vote-gets-vote-unknown.md)
- [vote-101: a cell closed without acknowledged votes although their holders were running](bugs/vote-101-running-holder-counts-as-unreachable.md)
- [vote-150: a forwarder can replay a tunnel frame](bugs/vote-150-forwarder-replays-a-frame.md) (superseded by [the ledger](decisions/ledger.md))
- [vote-178: a delegate with partial links cost a fully connected voter its round](bugs/vote-178-delegate-misses-holders.md)
- [vote-179: a round closed while a running phone waited at a cut-off gateway](bugs/vote-179-phone-turns-to-a-cut-off-gateway.md)
- [vote-260: a half-open dial excludes a running server from a round](bugs/vote-260-half-open-dial.md)
- [vote-280: a vector that got 409 was counted](bugs/vote-280-refused-vector-is-recovered.md)
- [vote-300: the straggler timeout cuts off a vote that was submitted in time](bugs/vote-300-straggler-timeout-cuts-off-an-upload.md)
- [vote-310: a stored tally makes a released vote look like the counted one](bugs/vote-310-released-vote-named-as-counted.md)
- [vote-400: a holder confirmed a fragment that it had erased before its fsync](bugs/vote-400-receipt-for-an-erased-fragment.md)
- [vote-410: an acknowledged vote was abandoned because its holder had stopped](bugs/vote-410-recovered-vote-abandoned-after-a-stop.md)
- [vote-570: a wiped phone answered `already_voted` to the vector that was counted](bugs/vote-570-wiped-phone-refuses-its-counted-vector.md)
- [vote-571: a phone refused a vector that it had sent, and the round counted it](bugs/vote-571-phone-refused-a-vector-that-it-had-sent.md)
- [vote-701: a lost answer to a presence request leaves a running phone out](bugs/vote-701-lost-presence-answer-ends-the-lease.md)
- [vote-702: a paused gateway cost a running phone its timely vote](bugs/vote-702-paused-gateway-costs-a-timely-vote.md)
- [vote-703: a takeover at the straggler timeout lost a timely vote](bugs/vote-703-takeover-at-the-straggler-timeout.md)
- [vote-763: a corrupt vote has the intact ones of its cell abandoned](bugs/vote-763-corrupt-vote-takes-its-cell-along.md)
- [vote-904: an inventory misses a fragment that a count has fetched](bugs/vote-904-inventory-misses-a-fetched-fragment.md)
- [vote-910: an overstated server lost its votes, and kept its roles](bugs/vote-910-overstated-server-keeps-its-roles.md)
- [vote-911: the backoff of an announcement outlasted a new leader's wait](bugs/vote-911-announcement-backoff-outlasts-a-takeover.md)
- [vote-933: a successor could close without a voter after the short timeout](bugs/vote-933-short-timeout-is-adopted-as-a-suspicion.md)
- [vote-d17: two processes with one key dropped a vote in a cell of three](bugs/vote-d17-duplicated-key-in-a-cell-of-three.md)
- [votes-31, votes-35: a checkpoint took the quorum from a round in a long straggler wait](bugs/votes-31-checkpoint-takes-the-quorum.md)
- [votes-32, votes-34: the proposer forgot a silent gateway's phones too early](bugs/votes-32-isolated-gateway-grants-leases.md)
- [votes-33: a gateway that fell silent in one round cost its phones the next](bugs/votes-33-gateway-paused-in-the-previous-round.md)
