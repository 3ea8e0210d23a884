/* Every acceptor is rolled back at once, so that a round is decided a second time.
 *
 * An intermittent peer keeps its disk, and never confirms two results of one round.
 * Property: at most one of the two results gets enough confirmations to be final.
 */

#include "common.pml"

#define ACCEPTOR_COUNT COUNT(ACCEPTORS(ALL_PEERS))
#define VOTE_QUORUM ((3 * N + 4) / 5)
#ifdef BUG_PLAIN_CONFIRMING_MAJORITY
#define REQUIRED_CONFIRMATIONS MAJORITY(ALL_PEERS)
#else
#define REQUIRED_CONFIRMATIONS MIN((N + ACCEPTOR_COUNT) / 2 + 1, VOTE_QUORUM)
#endif

byte result = 1;    /* the one that the acceptors have */
byte confirmations; /* of that result */
byte final_result;  /* for the property only */

proctype run_peer(byte peer) {
    byte confirmed_result;
    do
    :: d_step {
        confirmed_result == NONE || !CONTAINS(INTERMITTENT_PEERS, peer);
        printf("peer %d confirms result %d\n", peer, result);
        confirmed_result = result;
        confirmations = confirmations | BIT(peer);
        if
        :: COUNT(confirmations) >= REQUIRED_CONFIRMATIONS ->
            assert(final_result == NONE || final_result == result);
            final_result = result
        :: else
        fi
    }
    od
}

init {
    byte index;
    atomic { for (index : 0 .. N - 1) { run run_peer(index) } }
    d_step {
        printf("peer set %d is rolled back\n", ACCEPTORS(ALL_PEERS));
        result = 2;
        confirmations = 0
    }
}
