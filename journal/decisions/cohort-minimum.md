# A minimum share for each cohort

## Problem

60% of the peers can be a skewed 60%. If one language is absent, its probes get other languages' words.

## Options

| option | effect |
| --- | --- |
| Close at the first 60% | Always drops the same slow phones. Rejected: a round waits for every reachable peer, up to the straggler timeout. |
| Abstention without private evidence | An absent language's probes get no label. learning-count-model.md has the figures. It is the default, and costs no availability. |
| A minimum share per cohort, checked by every acceptor | Guarantees representation, also for voters that never abstain. One lost cohort stalls every round until it returns or is removed. |

The last is a setting, off by default, because the fault that it guards against would otherwise turn
into an outage. `Registry.find_shortfall` is the one check for the proposer's decision to close, for
each acceptor, and for the reason in the status.
