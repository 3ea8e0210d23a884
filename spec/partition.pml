/* Promise 5: the peers of MINORITY are cut off from the others at any moment, for good.
 *
 * The operator has marked any peers intermittent, but not all. Any peer may vote, confirm a decided
 * round, or sleep for ever. Properties:
 *   - the two sides do not both decide;
 *   - the minority serves no round that was decided after the cut, and an earlier one only if it
 *     and the peers that confirmed before the cut are a majority;
 *   - without intermittent peers, the minority decides nothing.
 *
 * WITH_EXPIRY, a round expires any intermittent peers that have not voted in it. MINORITY then
 * counts as one only if it is at most half of the registry at the cut, which includes the peers that
 * an unconfirmed round expires. They return only before the cut; a later return is a join.
 *
 * A decision is one step here. decision.pml covers ballots that are in flight at the cut.
 */

#include "common.pml"

#ifndef MINORITY
#define MINORITY 3 /* {0, 1} */
#endif
#ifndef REMOVED_PEERS
#define REMOVED_PEERS 0 /* the minority may remove them, without a confirmed loss */
#endif
#ifndef LAST_ROUND
#define LAST_ROUND 3 /* it is not decided */
#endif

#define IS_60_PERCENT(set, members) (5 * COUNT((set) & (members)) >= 3 * COUNT(members))

/* What the peers of one side know. Until the cut, side 0 has all peers; then it is the minority. */
typedef Side {
    byte peers;
    byte registry;
    byte open_round;    /* the first that is not final */
    bool is_decided;    /* whether it has a result, which waits for confirmations */
    byte votes;         /* at the holders; a voter need not be awake */
    byte confirmations; /* at the servers */
    byte expired;       /* by the last decided round */
    bool has_decided    /* for the properties only: since the cut */
}

Side sides[2];
byte intermittent_peers, acceptors;
byte confirmed_round_at_cut; /* for the properties only: the last that the minority may serve */
byte registry_at_cut;        /* likewise */
byte informed_peers;         /* likewise: those that have the result, until the cut */

#define S sides[side]
#define IS_CUT (sides[1].peers != 0)
#define IS_MINORITY(set) (2 * COUNT((set) & registry_at_cut) <= COUNT(registry_at_cut))
#define CONFIRMING_PEERS (S.registry | S.expired)

#ifdef BUG_UNLIMITED_EXPIRY
#define MAY_EXPIRE(set) true
#else /* a quorum of the rest is a majority of the registry before the last two rounds */
#define MAY_EXPIRE(set) (2 * ((3 * COUNT(S.registry & ~(set)) + 4) / 5) > COUNT(CONFIRMING_PEERS))
#endif

#ifdef BUG_AWAKE_PEERS_ARE_ACCEPTORS
#define CAN_DECIDE IS_60_PERCENT(S.peers, acceptors | S.peers)
#else
#define CAN_DECIDE IS_60_PERCENT(S.peers, acceptors)
#endif

#if defined(BUG_NO_CONFIRMATIONS)
#define IS_CONFIRMED true
#elif defined(BUG_MAJORITY_OF_ACCEPTORS)
#define IS_CONFIRMED (COUNT(S.confirmations & acceptors) >= MAJORITY(acceptors))
#elif defined(BUG_REMOVAL_LOWERS_MAJORITY) || defined(BUG_EXPIRY_LOWERS_MAJORITY)
#define IS_CONFIRMED (COUNT(S.confirmations & S.registry) >= MAJORITY(S.registry))
#elif defined(WITH_EXPIRY)
#define IS_CONFIRMED (COUNT(S.confirmations & CONFIRMING_PEERS) >= MAJORITY(CONFIRMING_PEERS))
#else
#define IS_CONFIRMED (COUNT(S.confirmations & S.registry) >= MAJORITY(ALL_PEERS))
#endif

inline record_decision() {
    S.has_decided = IS_CUT;
    assert(!sides[0].has_decided || !sides[1].has_decided);
#ifdef CLAIM_MINORITY_DECIDES_NOTHING
    assert(!sides[0].has_decided)
#else
    assert(!sides[0].has_decided || intermittent_peers != 0)
#endif
}

inline finalize_round() {
    printf("round %d is final on side %d\n", S.open_round, side);
    assert(side == 1 || !IS_CUT || S.open_round <= confirmed_round_at_cut || !IS_MINORITY(MINORITY));
    S.open_round++;
    S.is_decided = false;
    S.confirmations = 0;
    informed_peers = 0
}

proctype run_peer(byte peer) {
    byte side;
    do
    :: d_step {
        side = !CONTAINS(sides[0].peers, peer);
        if
        :: S.is_decided ->
            printf("peer %d confirms round %d\n", peer, S.open_round);
            S.confirmations = S.confirmations | BIT(peer);
            informed_peers = (IS_CUT -> 0 : informed_peers | BIT(peer))
        :: else ->
            printf("peer %d votes in round %d\n", peer, S.open_round);
            S.votes = S.votes | BIT(peer)
        fi;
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
    byte idle_peers, index;
    do
#ifdef WITH_EXPIRY
    :: d_step { /* the highest ones suffice, since the votes and the intermittent peers vary */
        S.registry & intermittent_peers & ~idle_peers;
        index = N - 1;
        do
        :: CONTAINS(S.registry & intermittent_peers & ~idle_peers, index) -> break
        :: else -> index--
        od;
        idle_peers = idle_peers | BIT(index);
        index = 0
    }
    :: d_step {
        CAN_DECIDE && !IS_CUT && S.registry != ALL_PEERS;
        printf("the expired peers return\n");
        S.registry = ALL_PEERS
    }
#endif
    :: d_step {
        CAN_DECIDE && S.votes != 0 && IS_60_PERCENT(S.votes, S.registry) &&
            S.open_round < LAST_ROUND;
        printf("proposer of side %d decides round %d\n", side, S.open_round);
        S.is_decided = true;
#ifdef BUG_VOTE_IS_CONFIRMATION
        S.confirmations = S.votes;
#endif
        idle_peers = idle_peers & ~S.votes;
        S.expired = (MAY_EXPIRE(idle_peers) -> idle_peers : 0);
        S.registry = S.registry & ~S.expired;
        idle_peers = 0;
        S.votes = 0;
        record_decision();
        if
        :: intermittent_peers == 0 -> finalize_round()
        :: else
        fi
    }
    :: d_step { CAN_DECIDE && S.is_decided && IS_CONFIRMED; finalize_round() }
    /* A checkpoint keeps every vote, and so does an abort at worst. Neither ends a wait for
     * confirmations, although it belongs to the next round. */
    :: d_step {
        CAN_DECIDE;
        printf("proposer of side %d decides a checkpoint or an abort\n", side);
        record_decision();
#ifdef BUG_CHECKPOINT_CONFIRMS
        if
        :: S.is_decided -> finalize_round()
        :: else
        fi
#endif
    }
#if REMOVED_PEERS
    :: d_step {
        CAN_DECIDE && IS_CUT && side == 0;
        printf("the minority removes the intermittent peers of set %d\n", REMOVED_PEERS);
        S.registry = S.registry & ~(REMOVED_PEERS & intermittent_peers);
        record_decision()
    }
#endif
    od
}

init {
    byte index;
    atomic {
#if INTERMITTENT_PEERS
        intermittent_peers = INTERMITTENT_PEERS;
#else
        select(intermittent_peers : 0 .. ALL_PEERS - 1);
#endif
        printf("peer set %d is intermittent\n", intermittent_peers);
        acceptors = ALL_PEERS & ~intermittent_peers;
        sides[0].peers = ALL_PEERS;
        sides[0].registry = ALL_PEERS;
        sides[0].open_round = 1;
        for (index : 0 .. N - 1) { run run_peer(index) }
        run run_proposer(0);
        run run_proposer(1)
    }
    /* At worst, both sides hold every vote and confirmation from before the cut. */
    d_step {
        printf("peer set %d is cut off\n", MINORITY);
        registry_at_cut = sides[0].registry | (sides[0].is_decided -> sides[0].expired : 0);
        confirmed_round_at_cut = sides[0].open_round - IS_MINORITY(informed_peers | MINORITY);
        informed_peers = 0;
        sides[0].peers = MINORITY;
        sides[1].peers = ALL_PEERS & ~MINORITY;
        sides[1].registry = sides[0].registry;
        sides[1].expired = sides[0].expired;
        sides[1].open_round = sides[0].open_round;
        sides[1].is_decided = sides[0].is_decided;
        sides[1].votes = sides[0].votes;
        sides[1].confirmations = sides[0].confirmations
    }
}
