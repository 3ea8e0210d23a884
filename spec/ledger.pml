/* The ledger of one round: checkpoints, aborts, recovery in place, folds and deletion.
 *
 * The other models check that each height has one decision, and each cell one log. Here three
 * servers hold every cell and keep every sum, and one copy rebuilds a vote or a sum. A server can
 * lag, and so admit a vote to a cell that an Abort has already released.
 *
 * Properties:
 *   - a voter is listed at most once, and the final tally is the total of the listed votes;
 *   - a vote that is acknowledged in the last attempt is in the final tally;
 *   - an admitted voter of an ended height is listed, or is in a released cell or a dropped sum;
 *   - the registered voters of the final tally are a quorum;
 *   - a Final omits no voter whose vote the servers of its last pass of polls can recover;
 *   - no vote is abandoned while a stopped server has an intact copy;
 *   - nothing listed is deleted before its replacement is stored, even if one disk is lost.
 */

#include "common.pml"

#ifndef HEIGHTS
#define HEIGHTS 3 /* of the round; at most 4. One more decision can record its final sum. */
#endif
#ifndef CELLS
#define CELLS 1 /* with 2, each voter has its own */
#endif
#ifndef VOTES
#define VOTES 7 /* those that are cast. 0 and 1 are two vectors of voter 0, and 2 is of voter 1. */
#endif
#ifndef UPLOADS
#define UPLOADS 2 /* dispersals, each of one vote at one height */
#endif
#ifndef FOLDS
#define FOLDS 1
#endif
#ifndef CORRUPT_VOTES
#define CORRUPT_VOTES 0 /* an inventory shows them, but no count can read them */
#endif
#define VOTE_COUNT 3
#define BATCH_LIMIT 4

/* A set of votes is a bitmap. A set of voters has all of their votes. */
#define VOTERS(votes) ((((votes) & 3) != 0 -> 3 : 0) | (votes) & 4)
#define CELL_VOTERS(cell) (CELLS == 1 -> 7 : ((cell) == 0 -> 3 : 4))
#define TALLY(votes) (CONTAINS(votes, 0) + 4 * CONTAINS(votes, 1) + 16 * CONTAINS(votes, 2))
#define IS_MAJORITY(servers) (COUNT(servers) >= MAJORITY(ALL_PEERS))

typedef Height {
    byte attempt;
    byte listed;    /* the votes of the ledger before this height's decision */
    byte needed;    /* the heights whose votes that ledger needs */
    byte sum;       /* the number of its sum, or NONE */
    byte admitted;  /* votes in the committed logs */
    byte closed;    /* voters of the closed cells */
    byte released;  /* voters of the released cells */
    byte abandoned; /* those of them whose votes no decision recovers */
    byte inventory; /* votes that the proposer's poll has found at this height */
    byte holders[VOTE_COUNT]
}

typedef Batch {
    byte height;
    byte votes;
    bool is_recovered
}

typedef Sum {
    byte attempt;
    byte batch_count;
    byte tally;
    byte keepers
}

Height heights[HEIGHTS + 2];
byte height, known_heights[N];
bool is_final;
byte registered = VOTERS(VOTES);

Batch batches[BATCH_LIMIT]; /* those that are in no recorded sum */
byte batch_count, summed_count, summed_votes;

Sum sums[FOLDS + 1]; /* numbered from 1; the last one is the proposer's fold */
byte fold_count, receipts, polled_servers, upload_count;
byte window; /* the voters that the last poll has covered */

/* For the properties only. */
byte acknowledged_votes; /* with the current attempt */
byte dropped_voters, reset_height;
byte first_window_servers; /* they have answered the previous poll of this pass */
bool has_lost_disk, is_doubled, is_miscounted, is_dropped, lacks_quorum;
bool is_unaccounted, is_unrecovered, is_lost, is_abandoned_early;

/* Temporary values, which are 0 between steps. */
byte subject, vote, servers, index, other, votes, found, tally, choice;
byte stopped_servers;
bool is_abort;

#define NOW heights[height]
#define NEXT heights[height + 1]
#define FOLD sums[fold_count]
#define SERVERS_AT(number) \
    ((known_heights[0] == (number)) | (known_heights[1] == (number)) << 1 | \
     (known_heights[2] == (number)) << 2)
#define LISTED_VOTES \
    (summed_votes | batches[0].votes | batches[1].votes | batches[2].votes | batches[3].votes)

inline find_stored_votes(number, set) {
    found = 0;
    for (other : 0 .. VOTE_COUNT - 1) {
        found = found | ((heights[number].holders[other] & (set)) != 0) << other
    }
}

inline add_batch(number, added_votes, recovered) {
    if
    :: added_votes != 0 ->
        printf("proposer lists the votes %d of height %d\n", added_votes, number);
        is_doubled = (VOTERS(added_votes) & LISTED_VOTES) != 0 || (added_votes & 3) == 3;
        assert(!is_doubled);
        batches[batch_count].height = number;
        batches[batch_count].votes = added_votes;
        batches[batch_count].is_recovered = recovered;
        batch_count++
    :: else
    fi
}

/* This renumbers the later batches. */
inline remove_empty_batches() {
    batch_count = 0;
    for (index : 0 .. BATCH_LIMIT - 1) {
        batches[batch_count].height = batches[index].height;
        batches[batch_count].votes = batches[index].votes;
        batches[batch_count].is_recovered = batches[index].is_recovered;
        batch_count = batch_count + (batches[index].votes != 0)
    }
    for (index : batch_count .. BATCH_LIMIT - 1) {
        batches[index].height = 0;
        batches[index].votes = 0;
        batches[index].is_recovered = false
    }
}

#ifdef BUG_SUM_OF_ENDED_ATTEMPT
#define IS_FOLD_CURRENT true
#else
#define IS_FOLD_CURRENT (FOLD.attempt == NOW.attempt)
#endif
#ifdef BUG_SUM_RECORDED_BEFORE_STORED
#define IS_FOLD_STORED (receipts != 0)
#else
#define IS_FOLD_STORED IS_MAJORITY(receipts)
#endif
#define CAN_RECORD \
    (IS_FOLD_CURRENT && IS_FOLD_STORED && FOLD.batch_count > summed_count && \
     FOLD.batch_count <= summed_count + batch_count)

/* A decision first records the sum, then releases cells, and then adds its batches. */
inline begin_decision() {
    NEXT.attempt = NOW.attempt;
    NEXT.sum = NOW.sum;
    if
    :: CAN_RECORD ->
        printf("proposer records sum %d\n", fold_count);
        for (index : 0 .. FOLD.batch_count - summed_count - 1) {
            summed_votes = summed_votes | batches[index].votes;
            batches[index].votes = 0
        }
        remove_empty_batches();
        summed_count = FOLD.batch_count;
        NEXT.sum = fold_count
    :: else
    fi
}

inline end_decision() {
    NEXT.listed = LISTED_VOTES;
    for (index : 0 .. batch_count - 1) { NEXT.needed = NEXT.needed | BIT(batches[index].height) }
    for (index : 0 .. height) {
#ifndef BUG_RELEASED_VOTES_DELETED
        NEXT.needed = NEXT.needed | (heights[index].released != 0) << index;
#endif
#ifndef BUG_INVENTORY_OF_EARLIER_HEIGHT
        heights[index].inventory = 0;
        polled_servers = 0;
        first_window_servers = 0;
        window = 0;
#endif
        skip
    }
#ifndef BUG_UNRECORDED_SUM_DELETED
    receipts = 0; /* a receipt counts only at its height */
#endif
    NEXT.attempt = NEXT.attempt + is_abort;
    /* A repeated request is acknowledged from the ledger, with that ledger's attempt. */
#ifdef BUG_EARLIER_LEDGER_ACKNOWLEDGES
    acknowledged_votes = (is_abort -> NOW.listed : acknowledged_votes) | NEXT.listed;
#else
    acknowledged_votes = (is_abort -> 0 : acknowledged_votes) | NEXT.listed;
#endif
    printf("proposer decides height %d; the attempt is then %d\n", height, NEXT.attempt);
    height++
}

#if defined(BUG_RECOVERY_IGNORES_OWN_BATCH)
#define EXCLUDED_VOTES NOW.listed
#elif defined(BUG_RECOVERY_IGNORES_SUM)
#define EXCLUDED_VOTES (LISTED_VOTES & ~summed_votes)
#else
#define EXCLUDED_VOTES LISTED_VOTES
#endif
#define RECOVERABLE(number, excluded) \
    (heights[number].inventory & AWAITED_VOTERS(number) & ~VOTERS(excluded))
#define AWAITED_VOTERS(number) (heights[number].released & ~heights[number].abandoned & registered)

/* The window stays where it has a recoverable vote. After the last one, a new pass begins. */
inline poll_inventories() {
#ifdef WITH_WINDOWS
    votes = 0;
#ifndef BUG_WINDOW_PASSES_RECOVERABLE_VOTE
    for (subject : 0 .. height - 1) {
        votes = votes | RECOVERABLE(subject, NOW.listed | NOW.admitted)
    }
#endif
    if
    :: votes == 0 && window == 3 -> window = 4; first_window_servers = polled_servers
    :: votes == 0 && window != 3 -> window = 3; first_window_servers = 0
    :: else
    fi;
#else
    window = 7;
#endif
    printf("peer set %d answers a poll for the votes %d\n", servers, window);
    polled_servers = servers;
    for (subject : 0 .. height - 1) {
        find_stored_votes(subject, servers);
        heights[subject].inventory = found & heights[subject].released & window
    }
    skip
}

/* The logs choose between two vectors. Here `choice` does, which includes their choice. */
inline decide_checkpoint() {
    begin_decision();
    add_batch(height, NOW.admitted, false);
    for (subject : 0 .. height - 1) {
        votes = RECOVERABLE(subject, EXCLUDED_VOTES);
        votes = ((votes & 3) == 3 -> votes & ~BIT(choice) : votes);
        add_batch(subject, votes, true)
    }
    end_decision()
}

/* Server A is also the voter of X and Y. */
#ifdef BUG_VOTER_IS_NO_HOLDER
#define SILENT_HOLDERS (ALL_PEERS & ~servers & ~(vote < 2))
#else
#define SILENT_HOLDERS (ALL_PEERS & ~servers)
#endif
#ifdef BUG_RECOVERED_VOTE_ABANDONED
#define IS_RECOVERY_FUTILE true
#else
#define IS_RECOVERY_FUTILE ((SILENT_HOLDERS & stopped_servers) == 0)
#endif

/* A count has searched `servers` for `vote` of the height `subject`. The poll has missed
 * `stopped_servers`. If the vote is abandoned, the following abort releases its cell.
 */
inline judge_lost_vote() {
    votes = (subject == height -> NOW.admitted : 0);
    found = 0; /* the recovered ones */
    for (index : 0 .. batch_count - 1) {
        votes = votes | (batches[index].height == subject -> batches[index].votes : 0);
        found = found | (batches[index].height == subject && batches[index].is_recovered ->
            batches[index].votes : 0)
    }
    other = (CONTAINS(CORRUPT_VOTES, vote) -> 0 : heights[subject].holders[vote]);
    if
    :: CONTAINS(votes, vote) && (other & servers) == 0 &&
        (SILENT_HOLDERS == 0 || CONTAINS(found, vote) && IS_RECOVERY_FUTILE) ->
        printf("proposer abandons vote %d of height %d\n", vote, subject);
        heights[subject].abandoned = heights[subject].abandoned | VOTERS(BIT(vote));
        choice = choice | BIT(CELLS * subject + (CELLS == 2 && vote == 2));
        is_abandoned_early = (other & stopped_servers) != 0;
        assert(!is_abandoned_early)
    :: else
    fi
}

/* Any abort may release any cell, drop the sum or reset the codec, after which only the sum can
 * be read. Bit CELLS * h + c of `choice` is a cell.
 */
inline decide_abort(drops_sum, resets_codec) {
    begin_decision();
    for (subject : 0 .. height) {
        votes = 0;
        for (index : 0 .. CELLS - 1) {
            votes = votes | (CONTAINS(choice, CELLS * subject + index) -> CELL_VOTERS(index) : 0)
        }
#ifndef BUG_OPEN_CELL_OMITTED
        votes = votes | (subject == height -> 7 & ~NOW.closed : 0);
#endif
        for (index : 0 .. batch_count - 1) {
            found = (batches[index].height == subject -> batches[index].votes & votes : 0);
            batches[index].votes = batches[index].votes & ~found;
            heights[subject].released = heights[subject].released | (found != 0 -> votes : 0)
        }
#ifdef BUG_SUMMED_VOTER_RELEASED
        summed_votes = summed_votes & ~votes;
#endif
        skip
    }
    NOW.released = votes;
    remove_empty_batches();
    if
    :: drops_sum ->
        dropped_voters = dropped_voters | VOTERS(summed_votes);
        summed_votes = 0;
        summed_count = 0;
        NEXT.sum = NONE
    :: else
    fi;
    votes = NOW.admitted & NOW.closed & ~NOW.released;
    add_batch(height, votes, false);
    for (subject : 0 .. (resets_codec -> height : -1)) {
        dropped_voters = dropped_voters | VOTERS(heights[subject].admitted);
        heights[subject].released = 0
    }
    reset_height = (resets_codec -> height + 1 : reset_height);
    for (index : 0 .. (resets_codec -> batch_count : 0) - 1) { batches[index].votes = 0 }
    remove_empty_batches();
#ifndef BUG_RELEASE_KEEPS_ATTEMPT
    is_abort = true;
#endif
    end_decision()
}

#ifdef BUG_REMOVED_VOTER_COUNTS
#define COUNTED_VOTERS 7
#else
#define COUNTED_VOTERS registered
#endif
/* One vote is a quorum here, so that a round can end without the other voter. */
#define HAS_QUORUM(votes, voters) (((votes) & (voters)) != 0)

#ifdef BUG_FINAL_BEFORE_LAST_WINDOW
#define IS_PASS_COMPLETE (window != 0)
#else
#define IS_PASS_COMPLETE ((window & 4) != 0)
#endif

/* Set `choice` to whether no vote of a released cell is left to be recovered, or to be stored. */
inline check_recovery() {
    choice = true;
#ifndef BUG_FINAL_BEFORE_RECOVERY_IS_STORED
    for (index : (CAN_RECORD -> FOLD.batch_count - summed_count : 0) .. batch_count - 1) {
        choice = choice && !batches[index].is_recovered
    }
#endif
    for (index : 0 .. height - 1) {
        choice = choice && (heights[index].released == 0 || IS_PASS_COMPLETE);
#ifndef BUG_FINAL_IGNORES_INVENTORY
        choice = choice && RECOVERABLE(index, NOW.listed | NOW.admitted) == 0
#endif
    }
}

inline decide_final() {
    begin_decision();
    add_batch(height, NOW.admitted, false);
    tally = sums[NEXT.sum].tally;
    for (index : 0 .. batch_count - 1) { tally = tally + TALLY(batches[index].votes) }
    is_miscounted = tally != TALLY(LISTED_VOTES);
    is_dropped = (acknowledged_votes & ~LISTED_VOTES) != 0;
    lacks_quorum = !HAS_QUORUM(LISTED_VOTES, registered);
    assert(!is_miscounted);
    assert(!is_dropped);
    assert(!lacks_quorum);
    for (subject : 0 .. height - 1) {
        find_stored_votes(subject, first_window_servers);
        votes = found & 3;
        find_stored_votes(subject, polled_servers);
        found = (window == 4 -> votes | found & 4 : found) & AWAITED_VOTERS(subject);
        is_unrecovered = (found & ~VOTERS(LISTED_VOTES)) != 0;
        assert(!is_unrecovered);
        heights[subject].released = 0
    }
    is_final = true;
    end_decision()
}

/* The sum of the recorded one and of the first `choice` batches, if their votes exist. */
inline start_fold() {
    tally = sums[NOW.sum].tally;
    votes = 0;
    for (index : 0 .. choice - 1) {
        find_stored_votes(batches[index].height, ALL_PEERS);
        votes = votes | batches[index].votes & (~found | CORRUPT_VOTES);
        tally = tally + TALLY(batches[index].votes)
    }
    if
    :: votes == 0 ->
        fold_count++;
        printf("proposer folds %d batches into sum %d\n", choice, fold_count);
        FOLD.attempt = NOW.attempt;
        FOLD.batch_count = summed_count + choice;
        FOLD.tally = tally;
        receipts = 0
    :: else
    fi
}

/* A server deletes by its own newest decision. Only a final sum supersedes the other sums. */
inline adopt_decision(server) {
    known_heights[server]++;
    subject = known_heights[server];
    printf("peer %d reaches height %d\n", server, subject);
    for (index : 0 .. subject - 1) {
        for (other : 0 .. (CONTAINS(heights[subject].needed, index) -> 0 : VOTE_COUNT) - 1) {
            heights[index].holders[other] = heights[index].holders[other] & ~BIT(server)
        }
    }
#ifdef BUG_UNRECORDED_SUM_DELETED
    choice = true;
#else
    choice = is_final && subject == height && batch_count == 0;
#endif
    for (index : 1 .. fold_count) {
        servers = (choice && index != heights[subject].sum) << server;
        sums[index].keepers = sums[index].keepers & ~servers
    }
}

#ifdef BUG_LISTED_VOTER_ADMITTED
#define TAKEN_VOTERS VOTERS(heights[subject].admitted)
#else
#define TAKEN_VOTERS VOTERS(heights[subject].admitted | heights[subject].listed)
#endif

/* The servers at one height store a vote. If they are a majority, the cell may admit it. */
inline disperse_vote() {
    printf("peer set %d stores vote %d at height %d\n", servers, vote, subject);
    upload_count++;
    heights[subject].holders[vote] = heights[subject].holders[vote] | servers;
    if
    :: IS_MAJORITY(servers) && !CONTAINS(TAKEN_VOTERS | heights[subject].closed, vote) ->
        heights[subject].admitted = heights[subject].admitted | BIT(vote);
        dropped_voters = dropped_voters | (subject < reset_height -> VOTERS(BIT(vote)) : 0);
        acknowledged_votes = acknowledged_votes | (heights[subject].attempt == NOW.attempt) << vote
    :: else
    fi
}

inline check_properties() {
    is_lost = NOW.sum != NONE && sums[NOW.sum].keepers == 0;
    for (index : 0 .. batch_count - 1) {
        /* A recovered vote may have had one copy. It gets its redundancy before the Final. */
        find_stored_votes(batches[index].height, ALL_PEERS);
        is_lost = is_lost || (batches[index].votes & ~found) != 0 &&
            (is_final || !has_lost_disk || !batches[index].is_recovered)
    }
    assert(!is_lost);
    for (subject : 0 .. (is_final -> 0 : height) - 1) {
        find_stored_votes(subject, ALL_PEERS);
        votes = heights[subject].admitted & ~VOTERS(NOW.listed) & ~dropped_voters;
        is_unaccounted = (votes & ~(heights[subject].released & found)) != 0;
        assert(!is_unaccounted)
    }
}

#define IS_OPEN (!is_final && height < HEIGHTS)
#define IS_CLOSED (NOW.closed == 7)
#define CAN_DECIDE IS_MAJORITY(SERVERS_AT(height))

/* A alone, a majority with A, or one without it. A is the peer that can be wiped. */
inline select_servers() {
    if
    :: servers = 1
    :: servers = 3
    :: servers = 6
    fi
}

inline select_number(variable, maximum) {
    do
    :: variable < maximum -> variable++
    :: break
    od
}

active proctype run_network() {
    do
    :: atomic {
        if
        :: !is_final && upload_count < UPLOADS ->
            select_number(subject, height);
            select_number(vote, VOTE_COUNT - 1);
            select_servers();
            if
            :: (servers & ~SERVERS_AT(subject)) == 0 && CONTAINS(registered & VOTES, vote) ->
                d_step { disperse_vote() }
            :: else
            fi
        :: IS_OPEN && CAN_DECIDE ->
            select_number(choice, CELLS - 1);
            NOW.closed = NOW.closed | CELL_VOTERS(choice)
        :: IS_OPEN && height > 0 ->
            select_servers();
            if
            :: IS_MAJORITY(servers) && (servers & ~SERVERS_AT(height)) == 0 ->
                d_step { poll_inventories() }
            :: else
            fi
        :: fold_count < FOLDS && batch_count > 0 ->
            choice = 1;
            select_number(choice, batch_count);
            skip;
            d_step { start_fold() }
        :: fold_count > 0 && FOLD.batch_count > summed_count ->
            select_servers();
            printf("peer set %d stores sum %d\n", servers, fold_count);
            FOLD.keepers = FOLD.keepers | servers;
            receipts = receipts | servers
        :: IS_OPEN && CAN_DECIDE && IS_CLOSED && height < HEIGHTS - 1 ->
            select_number(choice, CONTAINS(VOTES, 1));
#ifdef WITH_REMOVAL
            if
            :: printf("proposer removes voter 1\n"); registered = 3
            :: skip
            fi;
#endif
            skip;
            d_step { decide_checkpoint() }
        :: IS_OPEN && CAN_DECIDE && height < HEIGHTS - 1 ->
            select_number(choice, BIT(CELLS * (height + 1)) - 1);
            if
            :: d_step { decide_abort(false, false) }
            :: NOW.sum != NONE && !CAN_RECORD -> d_step { decide_abort(true, false) }
#ifdef WITH_CODEC_RESET
            :: d_step { decide_abort(false, true) }
#endif
#ifdef WITH_ABANDONED_VOTES
            :: select_number(subject, height);
                select_number(vote, VOTE_COUNT - 1);
                select_number(servers, ALL_PEERS);
                select_number(stopped_servers, ALL_PEERS);
                stopped_servers = stopped_servers & ~servers;
                d_step { judge_lost_vote(); decide_abort(false, false) }
#endif
            fi
        :: IS_OPEN && CAN_DECIDE && IS_CLOSED &&
            HAS_QUORUM(NOW.listed | NOW.admitted, COUNTED_VOTERS) ->
            d_step {
                check_recovery();
                if
                :: choice -> decide_final()
                :: else
                fi
            }
        :: is_final && CAN_DECIDE && CAN_RECORD && height <= HEIGHTS ->
            d_step { begin_decision(); end_decision() }
        :: known_heights[0] < height -> d_step { adopt_decision(0); skip }
        :: known_heights[1] < height -> d_step { adopt_decision(1); skip }
        :: known_heights[2] < height -> d_step { adopt_decision(2); skip }
        :: WIPE_PEERS != 0 && !has_lost_disk ->
            d_step {
                printf("peer set %d is wiped\n", WIPE_PEERS);
                has_lost_disk = true;
                for (index : 0 .. HEIGHTS - 1) {
                    for (other : 0 .. VOTE_COUNT - 1) {
                        heights[index].holders[other] = heights[index].holders[other] & ~WIPE_PEERS
                    }
                }
                for (index : 1 .. FOLDS) { sums[index].keepers = sums[index].keepers & ~WIPE_PEERS }
                skip
            }
        fi;
        skip;
        d_step {
            check_properties();
            subject = 0; vote = 0; servers = 0; index = 0; other = 0; votes = 0; found = 0;
            tally = 0; choice = 0; stopped_servers = 0; is_abort = false
        }
    }
    od
}
