/* Promise 5: the peers of MINORITY are cut off from the others at any moment, for good.
 *
 * The operator has marked any peers intermittent, but not all. Any peer may vote, or sleep for
 * ever. Properties:
 *   - the two sides do not both decide;
 *   - the minority finishes at most the round that was open at the cut;
 *   - without intermittent peers, the minority decides nothing.
 *
 * A decision is one step here. decision.pml covers ballots that are in flight at the cut.
 */

#include "common.pml"

#ifndef MINORITY
#define MINORITY 3 /* {0, 1} */
#endif
#define LAST_ROUND 3

#define IS_60_PERCENT(set, members) (5 * COUNT((set) & (members)) >= 3 * COUNT(members))

/* What the peers of one side know. Until the cut, side 0 has all peers; then it is the minority. */
typedef Side {
    byte peers;
    byte open_round;
    byte votes;       /* of the open round, at the holders; a voter need not be awake */
    byte early_votes; /* of the next round */
    /* For the properties only, since the cut. */
    bool has_decided;
    byte finished_round_count
}

Side sides[2];
byte intermittent_peers, acceptors;

#define S sides[side]
#define IS_CUT (sides[1].peers != 0)

#ifdef BUG_AWAKE_PEERS_ARE_ACCEPTORS
#define CAN_DECIDE IS_60_PERCENT(S.peers, acceptors | S.peers)
#else
#define CAN_DECIDE IS_60_PERCENT(S.peers, acceptors)
#endif

#ifdef BUG_VOTE_QUORUM_OF_ACCEPTORS
#define HAS_VOTE_QUORUM IS_60_PERCENT(S.votes, acceptors)
#else
#define HAS_VOTE_QUORUM IS_60_PERCENT(S.votes, ALL_PEERS)
#endif

inline record_decision() {
    S.has_decided = IS_CUT;
    assert(!sides[0].has_decided || !sides[1].has_decided);
    assert(sides[0].finished_round_count <= 1);
#ifdef CLAIM_MINORITY_DECIDES_NOTHING
    assert(!sides[0].has_decided)
#else
    assert(!sides[0].has_decided || intermittent_peers != 0)
#endif
}

proctype run_peer(byte peer) {
    byte side;
    do
    :: d_step {
        side = !CONTAINS(sides[0].peers, peer);
        printf("peer %d votes in round %d\n", peer, S.open_round);
        S.votes = S.votes | BIT(peer);
#ifdef BUG_EARLY_VOTE
        S.early_votes = S.early_votes | BIT(peer);
#endif
        side = 0
    }
#ifdef BUG_ALWAYS_ON_PEER_OMITTED
    :: d_step {
        !IS_CUT && acceptors != BIT(peer);
        printf("peer %d is no longer an acceptor\n", peer);
        acceptors = acceptors & ~BIT(peer)
    }
#endif
    od
}

proctype run_proposer(byte side) {
    do
    :: d_step {
        CAN_DECIDE && HAS_VOTE_QUORUM && S.open_round < LAST_ROUND;
        printf("proposer of side %d finalizes round %d\n", side, S.open_round);
        S.open_round++;
        S.votes = S.early_votes;
        S.early_votes = 0;
        S.finished_round_count = S.finished_round_count + IS_CUT;
        record_decision()
    }
    /* At worst, every vote is carried over. */
    :: d_step { CAN_DECIDE; printf("proposer of side %d aborts\n", side); record_decision() }
    od
}

init {
    byte index;
    atomic {
        select(intermittent_peers : 0 .. ALL_PEERS - 1);
        printf("peer set %d is intermittent\n", intermittent_peers);
        acceptors = ALL_PEERS & ~intermittent_peers;
        sides[0].peers = ALL_PEERS;
        sides[0].open_round = 1;
        for (index : 0 .. N - 1) { run run_peer(index) }
        run run_proposer(0);
        run run_proposer(1)
    }
    /* At worst, both sides hold every vote from before the cut. */
    d_step {
        printf("peer set %d is cut off\n", MINORITY);
        sides[0].peers = MINORITY;
        sides[1].peers = ALL_PEERS & ~MINORITY;
        sides[1].open_round = sides[0].open_round;
        sides[1].votes = sides[0].votes;
        sides[1].early_votes = sides[0].early_votes
    }
}
