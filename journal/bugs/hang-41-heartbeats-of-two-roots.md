# hang-41: partial links cause a false `no_quorum`

**Found by** a model developer, while fixing [hang-4](hang-4-partial-links-stall-round.md).

**Symptom.** The first proposer of 6 idle servers is cut off from 3. The other 5 are fully connected, and all reported `no_quorum`.

**Cause.** Each peer sends heartbeats to the first candidate that it reaches, so two roots each counted 3 peers.

**Fix.** A peer also sends its heartbeats to the next two candidates, the *backups*, if its server denies the quorum. A root below the quorum
asks the servers among its missing children for such copies, since their own root may have a quorum. It cannot ask an outbound-only peer,
so that sends copies while its root misses a server. A peer reports a quorum if its server or a backup has counted one.
A backup counts only the peers that have reported to it. A root below the quorum gives a phone the count of its own tree.

A first version let servers send copies too while any server was missing, and failed the tests of idle traffic.
Adding the counts of two roots was rejected: it would report a quorum that no proposer can poll. Passing one root's count to another through
servers was rejected too, since an old count could then circulate for ever.

In 240 simulated networks with random lasting cuts outside a connected quorum, some of its idle peers reported `no_quorum` in 85 before the
fix, and in 6 after it.

During a round, a peer also showed the report of a partly connected proposer, in 6 of 120 such networks. Now only the heartbeats' count decides
whether too few peers are reachable, and the `reason` names a proposer that counts fewer. On real processes, a voter reported `no_quorum` in 56
of 90 samples before this change, and in none after it. The report had been kept as the faster sign of a true outage. But in 12 simulated outages
during a round, all peers showed `no_quorum` after 5 to 14 s with it, and after 5 to 19 s without it.

Samples of every second, from the cut on, showed three more causes. They occurred in 33 of 160 networks, and some false report remains in 11 of 400.

- A peer adopted its server's denial up to 10 s before it asked the backups. It now asks them at once, and adopts the denial if a reply
  repeats it 2 s later.
- A root waited just as long for the copies that it had requested. They are now sent at once.
- A root did not ask a server for whose node a substitute reported, although a substitute does not count the owner. That one lasted.

**Left.** While the tree changes its root, the new root counts only the peers that have already left the old one. In those 11 networks, single
peers reported `no_quorum` for up to 13 s. Hiding that would delay the report of every true outage by as long. Only the status is wrong.
The false report of an overloaded uplink has another cause: packet loss [breaks the connections](hang-63-pings-fill-a-thin-uplink.md) between the servers,
and the root cannot tell that from an outage. The simulated queues drop no packets, so the test of that case, in `test_overloaded_servers.py`, injects the loss.

**Cost.** Three heartbeats in place of one from each outbound-only child of the root while a server is down, and from every peer while there is no quorum.
A lost quorum shows 2 s later for each level of the tree.

**Tests.** The tests in `tests/simulation/test_split_cells.py` of peers that report a quorum; one test of what is left is expected to fail.

Servers at first also pinged a backup that they suspected, and two tests of `test_recovery.py` failed. Without these pings both pass. But
`test_leader_redirects_no_fragment_while_the_first_holders_return` still failed if only their random draw was kept;
[its cause](../decisions/redirection-after-a-heal.md) was another one.

## Both expected failures are fixed

- **A new root.** The earlier diagnosis was wrong: a new root does presume its silent children reachable. But it asked them for copies only once it counted no
  quorum, which is after that presumption had expired. It now asks one heartbeat interval before, if the children that have reported are no quorum.
- **An overloaded uplink.** A suspected child now counts until the suspicion has outlasted the allowance for its link, which is at most 30 s and 0 on a healthy one.

In 200 simulated networks of 5 to 10 servers with random cuts outside a connected quorum, a peer of that quorum reported `no_quorum` in 11 before, and in 2 after.
Those two are lasting, and were so before: the peer's root and both backups count no quorum, and the root that does is unreachable or ranks earlier. A server takes no count
from a backup's own tree, since an old count could then circulate. That is left.

## After a restart of all servers

**Symptom.** For up to 10 s, a ready server reported `no_quorum`, and `gateway publish` refused to sign.

**Wrong guess.** A heartbeat count from before the confirmations was blamed. The one log of the failure has another reason: "too few of the reachable peers can vouch
for their disks (restarted: 2)". Neither 15 staggered restarts of real servers nor 120 simulated ones with proven disks showed it. With unproven disks, 11 of 360 simulated networks did, from four causes:

| cause | fix |
| --- | --- |
| The root read the reason of the last failed poll only when a heartbeat arrived, and passed it down only with its replies. | It checks a pending reason at each timeout check, and the end of one goes down at once. |
| A peer kept a count from its first seconds, such as 1, until a reply had another. | Its proof of freshness is newer evidence of a quorum, and discards every denial, as a decision does. |
| A root missed a started peer until that peer's first heartbeat, at a random time within 10 s. | A peer sends one when it gets its proof. That is one message for each start. |
| A denial counted once any reply repeated it, also one that was already in transit. | It counts 2 s after the first. |

None of those 360 networks has a false report now. **Test:** `test_no_ready_peer_denies_the_quorum_after_a_restart_of_all` in `tests/simulation/test_status.py`.

## A server that reaches no root with a quorum

A backup now lends a server the count of its own tree, as it did for an outbound-only peer. The reply marks that count as *borrowed*, the mark travels down with it, and no server
lends a borrowed count, so none circulates. An expiry in place of the mark would have delayed each true report by its length. Of 480 new simulated networks with random cuts, 11 had a lasting false
report before, and none of those 11 has one now. A server whose root and both backups are outside the counted tree can still have one; none was seen.
**Test:** `test_server_borrows_the_count_of_a_root_that_it_misses_until_the_quorum_is_lost` in `tests/simulation/test_status.py`.

After the redesign of the leaders and the failure detector, 300 such networks on `c5624c67` had no peer of the quorum that reported `no_quorum` throughout a minute, 90 s after the cuts (simulated).
