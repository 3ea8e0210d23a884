# hang-600: a phone learns nothing while the gateways are split

It is open. The [review of the ported tests](../decisions/ported-fault-tests.md) found it: the port of the test for hang-131 stopped its phone in the cases that failed.

With 4 servers split 2 and 2, or 5 split 3 and 2, and six outbound-only peers between them, every other peer learns that the round is final. The intermittent phone
has neither an answer to its vote nor the result 90 s later (simulated). It had the result while it ran a peer.

A phone now needs a certificate from the server list's quorum, which is 3 of 4 and 4 of 5, and neither part has that many servers. That cause is the port's own comment; it was not traced again.
No fix was tried. Four cases of `test_phone_of_split_servers_learns_that_a_round_is_final` are expected to fail.
