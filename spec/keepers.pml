/* One batch is replaced by a stored sum, while keepers change, servers leave and disks are lost.
 *
 * The holders have the batch's votes at first, and one copy rebuilds the votes or the sum. Votes are
 * never copied: a holder that has lost them reports the round until a decision records the sum. The
 * operator replaces disks in turn: the next one is lost only after no server has reported the round.
 * It may be lost at any moment after that.
 *
 * Property: a registered server has the sum if a decision has recorded it, and otherwise the votes.
 */

#include "common.pml"

#ifndef HEIGHTS
#define HEIGHTS 3
#endif
#ifndef LEAVING_PEERS
#define LEAVING_PEERS 0 /* the operator removes them in one batch */
#endif
#ifndef JOINING_PEERS
#define JOINING_PEERS 0
#endif
#ifndef HOLDING_PEERS
#define HOLDING_PEERS (ALL_PEERS & ~JOINING_PEERS)
#endif

/* The chain. */
byte height, registry = ALL_PEERS & ~JOINING_PEERS, leaving;
byte keepers = ALL_PEERS & ~JOINING_PEERS;
bool is_recorded;

/* Sets of servers. */
byte vote_holders = HOLDING_PEERS, sum_holders;
byte current = ALL_PEERS;  /* they have every decision */
byte restarted, unproven;  /* since this height began; the latter wait for a poll */

/* The proposer's knowledge at this height. */
byte receipts, known_restarted;
bool is_polled, is_handed_over;

bool is_repaired;        /* whether the operator has seen a complete status since the last loss */
byte servers;            /* 0 between steps */

#define REMAINING (registry & ~leaving)
#define HOLDERS (is_recorded -> sum_holders : vote_holders)
#ifdef BUG_LOST_VOTES_UNREPORTED
#define HAS_ALL_VOTES true
#else
#define HAS_ALL_VOTES ((HOLDING_PEERS & REMAINING & ~vote_holders) == 0)
#endif
#ifdef BUG_FEW_HOLDERS_UNREPORTED
#define HAS_REDUNDANCY true
#else
#define HAS_REDUNDANCY (COUNT(HOLDING_PEERS & REMAINING) >= 2)
#endif
#define IS_COMPLETE (is_recorded -> (keepers & ~sum_holders) == 0 : HAS_ALL_VOTES && HAS_REDUNDANCY)
#define HAS_SHARES ((REMAINING & ~current) == 0 && IS_COMPLETE)

#if defined(BUG_LEAVING_SERVER_KEEPS)
#define WRITTEN registry
#else
#define WRITTEN REMAINING /* the keepers and their substitutes */
#endif
#ifdef BUG_MINORITY_STORES_SUM
#define IS_STORED (receipts != 0)
#else
#define IS_STORED (2 * COUNT(receipts) > COUNT(REMAINING))
#endif
#ifdef BUG_RECEIPTS_OF_RESTARTED_KEEPERS
#define ARE_RECEIPTS_RELIABLE true
#else
#define ARE_RECEIPTS_RELIABLE (4 * COUNT(known_restarted & REMAINING) <= COUNT(REMAINING))
#endif
#ifdef BUG_REMOVAL_WITHOUT_HANDOVER
#define CAN_REMOVE true
#else
#define CAN_REMOVE is_handed_over
#endif

inline select_subset(members, minimum_count) {
    do
    :: servers < ALL_PEERS -> servers++
    :: break
    od;
    servers = servers & (members);
    servers = (COUNT(servers) >= minimum_count -> servers : (members))
}

/* Each change is optional. A decision that removes servers may also record the sum. */
inline decide_height() {
    if
    :: IS_STORED && ARE_RECEIPTS_RELIABLE && !is_recorded ->
        printf("proposer records the sum\n");
        is_recorded = true
    :: skip
    fi;
    if
    :: leaving != 0 && CAN_REMOVE ->
        printf("proposer removes peer set %d\n", leaving);
        registry = REMAINING;
        leaving = 0
    :: (JOINING_PEERS & ~registry) != 0 ->
        printf("proposer registers peer set %d\n", JOINING_PEERS);
        registry = registry | JOINING_PEERS
    :: (JOINING_PEERS & ~registry) == 0 && (LEAVING_PEERS & REMAINING) != 0 ->
        printf("proposer marks peer set %d as leaving\n", LEAVING_PEERS);
        leaving = LEAVING_PEERS
    :: skip
    fi;
#ifdef WITH_KEEPER_CHANGES
    select_subset(REMAINING, MAJORITY(REMAINING));
    keepers = servers;
#else
    keepers = REMAINING;
#endif
    printf("proposer decides height %d; the keepers are peer set %d\n", height, keepers);
#ifndef BUG_RECEIPT_OF_EARLIER_HEIGHT
    receipts = 0;
#endif
    height++;
    current = 0;
    restarted = unproven;
    known_restarted = 0;
    is_polled = false;
    is_handed_over = false
}

#ifdef BUG_UNPOLLED_RESTART_IGNORED
#define REPORTED_RESTARTS (restarted & servers)
#else
#define REPORTED_RESTARTS (restarted & servers | unproven)
#endif

proctype run_proposer() {
    do
    :: atomic {
        COUNT(current & registry) >= MAJORITY(registry);
        select_subset(current & registry, MAJORITY(registry));
        printf("peer set %d answers a poll\n", servers);
        known_restarted = known_restarted | REPORTED_RESTARTS;
        is_handed_over = (REMAINING & ~servers) == 0 && is_recorded && HAS_SHARES;
        is_polled = true;
        unproven = 0;
        servers = 0
    }
    :: atomic { is_polled && height < HEIGHTS; decide_height(); servers = 0 }
    :: d_step { HAS_SHARES && unproven == 0; is_repaired = true }
    od
}

proctype run_server(byte peer) {
    do
    :: d_step {
        !CONTAINS(current, peer);
        current = current | BIT(peer);
        vote_holders = vote_holders & ~(is_recorded << peer);
#ifdef BUG_FORMER_KEEPER_DELETES
        sum_holders = sum_holders & ~((is_recorded && !CONTAINS(keepers, peer)) << peer)
#endif
    }
    :: d_step {
        !is_recorded && CONTAINS(WRITTEN & current, peer);
        printf("peer %d stores the sum\n", peer);
        sum_holders = sum_holders | BIT(peer);
        receipts = receipts | BIT(peer)
    }
    :: d_step {
        is_recorded && CONTAINS(keepers & current & ~sum_holders, peer);
        printf("peer %d repairs its share\n", peer);
        sum_holders = sum_holders | BIT(peer)
    }
    :: d_step {
        CONTAINS(WIPE_PEERS & registry, peer) && is_repaired;
        printf("peer %d loses its disk\n", peer);
        is_repaired = false;
        vote_holders = vote_holders & ~BIT(peer);
        sum_holders = sum_holders & ~BIT(peer);
        restarted = restarted | BIT(peer);
        unproven = unproven | BIT(peer)
    }
    od
}

init {
    byte index;
    atomic {
        run run_proposer();
        for (index : 0 .. N - 1) { run run_server(index) }
    }
    (HOLDERS & registry) == 0;
    assert((HOLDERS & registry) != 0)
}
