# Keyboards abstain below their minimum

Release 0.3.0 lets a keyboard whose task spells nothing vote under any minimum of label votes, which can publish one person's text (learners-16). Refusing that
stopped upgraded networks for good (tasks-31). The options were compared by reading; only the chosen one was built.

| option | why not |
| --- | --- |
| An upgrade step: raise the minimum first. | It was the first answer. Phones update by themselves, and a missed step cannot be undone. |
| Keep voting in networks or with checkpoints of 0.3.0. | The leak stays in exactly the networks that have it. |
| Apply a higher minimum without a final round. | It changes the protocol, so it is not available before `cluster upgrade`. |
| **Abstain on every probe.** | Chosen. The rounds stay final, no word leaves the phone, and an ordinary order repairs the network. |

[A phone that lacks the task](tasks-on-phones.md) does not abstain, since a round could then be final on a few real votes. That is the price here too, but
the alternative is a network in which no round is ever final again. Tasks with spelling still fail with an error, as in 0.3.0, so no network runs on one.
