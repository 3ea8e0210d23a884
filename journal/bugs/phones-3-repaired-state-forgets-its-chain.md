# phones-3 and phones-4: a repaired state forgot the phone's chain

## Found

Reviewers, models, suspected these by reading. A developer, a model, reproduced each in Python and Java with the mock gateways.

| id | before the damage | after the repair |
| --- | --- | --- |
| phones-3 | The phone had followed a recovery, and its application ships a later list. | It discarded every round since that recovery. With a backlog, it did not get them again, and a Java keyboard lost all its labels. |
| phones-3 | The phone held a result that the servers then contradicted. | It accepted the other chain, reported nothing and sent no evidence. Its application kept labels of both chains. |
| phones-4 | It had not followed a recovery. Release 0.3.0 had published a further list, which the application ships. | It kept the replaced rounds, since a list without a lineage does not name them. |

## Cause

The application's labels outlive the state, but only the state knew which chain they are of. The fix of [retest-34](retest-31-faults-of-the-repair-of-phones.md) guessed that from the shipped list.

## Fix

The phone writes a copy of its state whenever its list, one of its results or its contradiction changes. A damaged state is replaced by that copy, which is the case of an old disk. The phone still asks the servers before its next vector.

A state of 0.3.0 has no copy. If the shipped list then has no lineage and a sequence above 2, the phone begins with a substitute for list 1 and follows all later ones. That substitute has the shipped list's keys and servers, so it trusts nobody else.

| rejected | why |
| --- | --- |
| Discard from round 1 after any damage, and ignore the backlog | It downloads every round, stops at one whose labels are lost, and still forgets a fork. |
| A copy in every write | It doubles the fsyncs of a vote and of a confirmation. |
| A hard link to the previous state | Android does not allow applications to create one. |

## Left

Without a usable copy, a phone counts as one that has lost its disk: it cannot know of a fork, and discards the rounds since the first recovery.

## Cost

Two more writes of the state in each round, and its size once more on the disk. A visit reads the copy too. After a repair, the application gets the last round's labels again.

## Tests

In `tests/clients/test_stored_state.py`: `test_phone_with_a_damaged_state_follows_the_lists_before_one_without_a_lineage` and the two tests after it.
