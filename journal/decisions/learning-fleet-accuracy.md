# The fleet's accuracy

## Problem

Accuracy was printed only on each phone, so an operator could not tell whether a pilot worked.

## Options

| option | why not |
| --- | --- |
| A histogram in the tally, with one class for each percent | A text task's tally needs the operator's permission, is fetched from other peers, and expires. |
| A message of its own | It would need its own exactly-once counting, which the vote already has. |
| **Four averaged probes** | Their labels are exact means that every peer stores, and the minimum of 3 votes applies. The protocol is unchanged. |

## Details

- A label is a whole class, so the mean has steps of 1 / (classes - 1): 0.003 points with 32,000 classes. Under 101 classes a task has no such probes. Spreading a value over
  several probes does not help, since each probe's mean is rounded by itself.
- A peer does not have the task, so the genesis has the flag `has_accuracy_probes`. It is omitted while unset, so that other networks and the simulator's seeds keep their digests.
- The figures are stored when a round is learned. Computing them for the vote would make a restarted `pretrained` phone fine-tune before it votes.
- The status reads only labels that the peer has. It starts no fetch.
