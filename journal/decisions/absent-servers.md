# The tolerated loss while servers are absent

## Problem

The loss takes 30% of the always-on peers, and at most three quarters of the servers. That limit applies where most peers are outbound-only. [One tolerated loss](tolerated-loss.md) took it of the reachable servers,
so that three servers with one stopped would not report a missing round. But the promise names all servers, and a tester lost a tally under a null status ([keepers-1](../bugs/keepers-1-absent-servers-reduce-the-tolerated-loss.md)).

## Options

| option | verdict |
| --- | --- |
| The status counts all registered servers | Chosen. |
| Larger shares while servers are absent | Chosen for up to 32 servers, while more are reachable than the loss takes. |
| Record no sum, and so erase no vote, while the keepers are too few | Simulated by disabling the folds, with 3 of 8 servers absent and the other five wiped. If those five had voted, the tally was lost all the same, since they had the only copies of their own votes. It survived only if no lost server had voted. The price is up to 100 rounds of individual votes on the disks, and removals that wait for a stored sum. |
| A returning server has the lost sum voided | Chosen. In the same runs it saved exactly the tallies that keeping the votes saved, since each voter keeps its own vote, and it delays no erasure. It applies only if no server that stored the sum has voted; otherwise the voters would send their votes again in vain. |
| Outbound-only peers keep a copy | The only complete remedy. It needs a new role, transfers over connections that servers cannot open, and tallies on peers that may not read them. |
| Admit no vote while the servers are too few | Three servers among 12 peers would stop with one down, against the conditions for progress. |
| Report only the rounds that were stored during the absence | The disk of a stopped server may have been replaced, so older rounds cannot rely on it either. |

## Cost

- Where the limit applies, a stopped server now keeps `first_missing_round` set until it is started or removed. Of 5 servers among 16 peers, that holds from the second one; of 3, from the first.
- The limit does not apply if all always-on peers are servers, as by default. A large fleet's vanished servers then change nothing, and others still take over their shares.
- With 16 servers among 40 peers, the keepers store 4 times the tally; with one absent, 5 times; with two, 7 times; with three, 13 times (calculated). Earlier rounds are raised to that after 10 minutes, at the pace of repair.

## What a second reader found

The status still omitted [leaving servers](../bugs/keepers-4-leaving-servers-reduce-the-tolerated-loss.md), and [undercounted a cohort](../bugs/keepers-5-silent-servers-dilute-a-cohort.md) among more than 32 servers. Both are fixed.
[The shares of such a group](../bugs/keepers-6-shares-of-a-large-group-do-not-grow.md) still do not grow.
