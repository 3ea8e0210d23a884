# A change of the task must not strand a fleet

## The problem

Phones and task orders were built apart, and no simulator seed had both. Testers, which are models, then found 21 bugs where the two meet.
Four stopped a whole fleet, and nothing undoes that: an order applies only after a final round. Most had one of three causes.

| cause | bugs | rule |
| --- | --- | --- |
| Code inferred what it had not seen: that the application has the first task, that a gap is a switch, that an older file is obsolete. | learners-1, 2, 3, 11, 13, 14, 15 | Fetch the fact from a certified result, or abstain. |
| The servers applied what the voters could not follow. | learners-6, pilot-1, pilot-4 | Refuse it before it counts. |
| A phone acted before it knew that it could. | pilot-2, clients-3 | Check first, and keep nothing of a refused step. |

The options below were compared by reading the code; only the chosen ones were built.

## A phone that cannot vote on the open task

| option | why not |
| --- | --- |
| It votes abstentions. | The quorum would count a device that has computed nothing, and a round could be final on a few real votes. |
| It leaves the quorum. | Every registered peer counts, or a minority could finalize. |
| Servers distribute the first task too. | The genesis has no digest of a file, so a phone could not verify it. |
| **It enrolls only once it has the open task.** | Chosen. The same requests come in another order. |

The status that decides this is unsigned. A false one can only delay or advance an enrollment. A phone that is registered already keeps
confirming, whichever tasks it has, since a result needs a majority of all.

## The minimum of a task

| option | why not |
| --- | --- |
| Publish the lower server list only after the order has applied. | The list would promise 3 in a round that has 2, and the keyboards would stop a round later all the same. |
| Let a later order raise the list again. | It helps only until the first order applies. |
| Keep the value in the operator's directory. | That can be old or a copy. |
| **Record it in the settings.** | Chosen. `learn build` prints one more option, and a task's order has one more field from version 8 on. |

A check against the last planned settings is not enough: with a task of a lower minimum pending, it accepts the lower order, whose list then stops the
phones on the open task. So it must suit every planned task. For a task without the value, refusing every lower minimum would have taken the setting from
networks that have no keyboards. Accuracy probes identify most keyboard tasks, and the rest stay unprotected until they are published again.

## The model test

It runs real servers, because `learn train` needs a peer, and most of these bugs lay between a command and the library. The reference is a `Keyboard` that the
test takes through the rounds that a device must know. Comparing whole tallies checks each vote without reading any device's state.

A Python command is interrupted at a drawn fsync, and a JVM is killed after a drawn time. A complete run follows each kill at once, and a new install's first
visit has no backlog. Otherwise the rounds that a device must know would depend on where it died. The test has no recovery and no enrollment after the first;
directed tests have those.

## Results

- The seeds 0 to 15 of the model test pass. On the code before these fixes, the three seeds of the suite fail, first at an order for a lower minimum that is not refused.
  The directed tests, which use the same references, fail there at the votes and the models.
- Of the simulator's seeds below 12,000, 287 now have both phones and task orders. All pass.
- **A wrong first check.** The new tests were first run against the old code as it was. All failed, but several only because the old `Keyboard` forgot its trie whenever
  the reference named the present task again. They were run again with that one method corrected, and failed for their own causes.
