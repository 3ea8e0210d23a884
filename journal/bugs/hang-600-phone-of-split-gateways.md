# hang-600: a phone learned nothing while the gateways were split

## Found

By the [review of the ported tests](../decisions/ported-fault-tests.md): the port of the test for hang-131 stopped its phone in the cases that failed.
With 4 servers split 2 and 2, or 5 split 3 and 2, and outbound-only peers between them, every other peer learned that the round was final. The phone had neither a receipt nor the result after 90 s (simulated).

## Cause

A certificate needs the list's quorum, and a gateway asked the signers only over its direct links. Decisions also count the outbound-only peers, which reach both parts.

## Options

| option | verdict |
| --- | --- |
| The phone merges partial certificates from several gateways. | Every client would need it, and a phone that reaches one part would still get nothing. |
| Outbound-only peers pass the messages on, unauthenticated. | A signer trusts the leader's word for a receipt, so any peer could then forge one. |
| They pass on messages that the source has signed with its listed key. | Chosen: `roles/gateway/tunnel.py`. It is used only while a gateway suspects so many signers that the rest are below the quorum. |

## The first attempt was half of the fix

The tunnel alone passed the four expected failures, whose round does not need the phone. A new test, in which 14 phones are needed, still stalled in all six cases.
The other part's signers could not fetch the round's closed set, so they signed a participation without the vote id, and no quorum agreed on one statement.
A repeated request now carries the id that another server has signed. That also ends such a disagreement without a split.

## Result

Seconds until every peer and phone has two final rounds, with 10 outbound-only peers and 14 phones (simulated, both orders of the servers):

| servers | `c73fe01` | before | now |
| --- | --- | --- | --- |
| 2 and 2 | 10, 10 | never | 12, 12 |
| 2 and 3 | 29, 17 | never | 12, 15 |
| 3 and 4 | 28, 25 | never | 14, 13 |

## Tests

`test_phone_of_split_servers_learns_that_a_round_is_final` and `test_rounds_that_need_the_phones_of_split_servers_become_final` in `tests/simulation/test_confirmations.py`, and `tests/gateway/test_tunnel.py`.
