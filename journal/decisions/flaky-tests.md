# Tests that failed at random

## Method

The tests with real processes or sockets ran with 4 to 10 workers on two to four cores, under other load.
A second kind of run also stopped each process at random, about every 7 s for 0.1 to 2.5 s.

| fault | evidence | change |
| --- | --- | --- |
| The leak test's sample varied | CI | memory-growth.md |
| `test_peer_that_cannot_write…` expected a fourth vote to count, with a quorum of 3 and a straggler timeout of 0.2 s | the first run with pauses | No straggler timeout: the round must close by suspecting the peer |
| `test_signed_removal_takes_effect` had the same race once the quorum fell to 2 | reading | A quorum of 3 throughout |
| A stall of the test process expired the connect timeout of 4 s, in a test that expects no failure | once under load; 19 of 61 runs with stalls of 4.5 s | Such a timeout applies only if the test sets it: 0 of 82 |
| The runtime's tests released an ephemeral port before their peer listened on it | reading | Reserved blocks, as in the cluster's tests |
| The restarted example found round 1 final, with its first process's vote, and waited in round 2 | one failure, and reading | The test completes whichever round the example votes in |
| Two demos chose the same port before either listened | reading: 3% for two that start together | Adjacent ports, 0.4%. It still happened once when eight test workers ran demos at once. |

Afterwards, seven runs with pauses had no failure; four of them included the demo and the learners.

## Wrong leads

- Peers and workers died during the first runs with pauses. The kernel sends SIGHUP to a process group that
  becomes orphaned while one member is stopped, so the pauses caused that.
- An integer `straggler_timeout_seconds` changes the genesis digest when a peer decodes it as a float.
  `create_cluster` converts it; the runtime's test support does not.

## `test_device_joins_a_running_cluster`

It failed twice under load, and the output was not kept. It did not fail again in 72 runs of `b31c2cf` with six at a time on one
core, nor in 80 runs with a peer stopped for up to 2.8 s every 2 s. So the cause is unknown. By reading, it needs the test or the
device to stall for seconds: a cell waits only 2 s for an outbound-only voter that has not dialled its leader, and an idle
gap of 6 s lets an abort register the device, after which the round waits for its vote.

The second race is [confirmed and removed](weakened-checks.md#8-the-join-test).

## Two hosts whose peers never became ready

`test_two_hosts_derive_one_network_and_pass_under_faults` failed once: all ten new peers said that their disks were restored from a backup. They were right. The test derived its keys from a fixed secret,
the temporary path repeats, and the random block of ports, 1 of 250, equalled that of a run an hour earlier. So the genesis was the same, and the host records of that run in `/var/tmp` had higher commit counts.
The creation time of a record showed it. The secret is now random.

## A running phone on port 1

Test phones that only visit had the placeholder API port 1. A new test kept one of them running, which works for root unless another process has that port, probably a second run of the suite. It now gets a reserved port.

## A deletion that met a new file

`test_idle_peer_refills_a_deleted_state_directory` failed once in its own `rmtree`, with "Directory not empty": the running peer had created a file during the deletion, 3 s after the round, which is about when
its fold commits. The test now deletes what remains. Its fault and its assertions are the same.
