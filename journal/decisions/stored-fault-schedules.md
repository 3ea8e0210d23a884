# Regression cases store their fault schedule

## Problem

48 seeds that had once failed ran in every test run. Links, clients and faults all draw from one generator, so one more message changes every later
draw. After a change of the protocol, a seed kept its peers and settings, but had other faults.

## Options

| option | verdict |
| --- | --- |
| A generator of its own for the faults | It changes what every existing seed runs, and a case still depends on the code that derives it from the seed. |
| The raw random numbers of the faults | A choice is then an index, so a new message type turns the loss of `Decided` into that of another type. |
| Primitive actions at fixed times: stop, cut, wipe | The most readable. But a crash that followed a certain message then follows nothing, and a stored wipe can exceed the fault bounds of the new run. A replay also differs from the failed run at once. |
| **One log of choices for each fault and phase, by value** | Chosen. The injector runs as before, with its bounds and triggers. |

None of the first three was built. A replayed choice still advances the shared generator, so a replay on the recording commit is the failed run itself.
A case also stores its scenario, without the values that are defaults.

## Result

Generated runs did not change: 37 seeds had the same trace before and after. Twelve small cases, with 163 injected faults, were then run
some commits later, after timeouts had been merged and a decision had lost a field (simulated):

| | faults | of the 163: same kind and peer |
| --- | --- | --- |
| the seed | 180 | 125 |
| its stored schedule | 162 | 161 |

A fault that waits for a message can still hit another peer, or not fire. Latencies and the times of votes are not stored.
The 48 cases were recorded long after their bugs were fixed, so they keep the faults of that day, not those that first exposed the bug. Each bug also has a directed test.

## What went wrong

- Reading a setting of 20 as 20.0 changed the digest of the genesis, and so every hash of the run. The reader now keeps the number as written.
- The script that recorded the 48 cases passed each scenario to a worker process, which made the same conversion. Seven cases were recorded again.
  Comparing the scenarios did not show that, since 20 equals 20.0; comparing the traces did.
