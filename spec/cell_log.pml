/* The log of one cell in one attempt: Sequence Paxos with Admit and Close entries.
 *
 * One voter submits two different vectors, X and Y. Properties:
 *   - at most one vector is acknowledged, and it is in the closed set;
 *   - every leader that commits Close computes the same closed set;
 *   - a holder that is told of the Close finds the committed entries in its own log;
 *   - of two committed logs, one is a prefix of the other.
 */

#define WIPE_TOLERANCE(members) 0 /* a blocked cell costs only an abort */
#include "common.pml"

#ifndef LOG_LIMIT
#define LOG_LIMIT 2 /* entries in a log; at most 3 */
#endif

#define ADMIT_X 1
#define ADMIT_Y 2
#define CLOSE 3

/* A log is a byte with two bits for each entry, the first entry in the lowest bits. */
#define ENTRY(log, index) (((log) >> 2 * (index)) & 3)
#define PREFIX(log, count) ((log) & (BIT(2 * (count)) - 1))
#define LENGTH(log) (((log) >= 1) + ((log) >= 4) + ((log) >= 16))

#define BALLOT(proposer) ((proposer) + 1)

typedef Leader {
    byte phase = PREPARING;
    byte highest_ballot; /* highest accepted ballot in the promises so far */
    byte log;
    byte adopted_length;
    byte committed_length;
    Answers promises;
    Answers accepted[LOG_LIMIT] /* accepted[i]: the answers that cover entry i */
}

typedef Acceptor {
    byte status = FRESH; /* in memory; the other fields are on disk */
    byte promised_ballot;
    byte accepted_ballot;
    byte log;
    bool has_wiped_marker
}

Leader proposers[BALLOTS];
Acceptor acceptors[N];

/* For the properties only. A vote is ADMIT_X, ADMIT_Y or NONE. */
byte acknowledged_vote;
bool is_closed;
byte closed_vote;
byte longest_committed_log;

/* Temporary values, which are 0 between steps. */
byte index, vote;
bool has_seen_close;

#define A acceptors[peer]

#ifdef BUG_LAST_ADMIT_WINS
#define IS_FIRST_ADMIT true
#else
#define IS_FIRST_ADMIT (vote == NONE)
#endif
#ifdef BUG_ADMIT_AFTER_CLOSE
#define IS_OPEN true
#else
#define IS_OPEN (!has_seen_close)
#endif

/* Apply the committed entries: acknowledge the admitted vote and publish the closed set. */
inline apply_committed_log(proposer) {
    for (index : 0 .. P.committed_length - 1) {
        if
        :: ENTRY(P.log, index) == CLOSE && !has_seen_close ->
            assert(!is_closed || closed_vote == vote);
            has_seen_close = true;
            is_closed = true;
            closed_vote = vote
        :: ENTRY(P.log, index) != CLOSE && IS_FIRST_ADMIT && IS_OPEN ->
            vote = ENTRY(P.log, index);
            assert(acknowledged_vote == NONE || acknowledged_vote == vote);
            acknowledged_vote = vote
        :: else
        fi;
        clear_answers(P.accepted[index])
    }
    assert(!is_closed || acknowledged_vote == NONE || closed_vote == acknowledged_vote);
    if
    :: P.committed_length > LENGTH(longest_committed_log) ->
        assert(longest_committed_log == PREFIX(P.log, LENGTH(longest_committed_log)));
        longest_committed_log = PREFIX(P.log, P.committed_length)
    :: else ->
        assert(PREFIX(longest_committed_log, P.committed_length) ==
               PREFIX(P.log, P.committed_length))
    fi;
    vote = NONE;
    has_seen_close = false
}

#if defined(BUG_ADOPT_BY_LENGTH_ONLY)
#define IS_BETTER_LOG (LENGTH(A.log) > LENGTH(P.log))
#elif defined(BUG_ADOPT_BY_BALLOT_ONLY)
#define IS_BETTER_LOG (A.accepted_ballot > P.highest_ballot)
#else
#define IS_BETTER_LOG \
    (A.accepted_ballot > P.highest_ballot || \
     A.accepted_ballot == P.highest_ballot && LENGTH(A.log) > LENGTH(P.log))
#endif

inline adopt_better_log(proposer) {
    if
    :: IS_BETTER_LOG ->
        P.highest_ballot = A.accepted_ballot;
        P.log = A.log
    :: else
    fi
}

#ifdef BUG_STATUS_OF_EARLIER_ANSWER
#define COUNTED_STATUS (CONTAINS(P.accepted[0].fresh, peer) -> FRESH : A.status)
#else
#define COUNTED_STATUS A.status
#endif
#ifdef BUG_ACKNOWLEDGE_BEFORE_COMMIT
#define IS_COMMITTED(answers) (ANSWERED(answers) != 0)
#else
#define IS_COMMITTED(answers) IS_QUORUM(answers, ALL_PEERS)
#endif

/* The answer reports the length of the acceptor's log, and counts for every entry of it. */
inline handle_accepted(proposer) {
    for (index : P.committed_length .. LENGTH(A.log) - 1) {
        record_answer(P.accepted[index], peer, COUNTED_STATUS);
        if
        :: IS_COMMITTED(P.accepted[index]) -> P.committed_length = index + 1
        :: else
        fi
    }
    apply_committed_log(proposer);
    index = 0
}

#ifdef BUG_PARTIAL_FIRST_ACCEPT
#define IS_SENT(start, stop) (stop <= LOG_LIMIT)
#else
/* No Accept ends inside the adopted log. */
#define IS_SENT(start, stop) (stop <= LOG_LIMIT && stop >= P.adopted_length)
#endif

#ifdef BUG_EXTEND_OTHER_BALLOT
#define MATCHING_LENGTH LENGTH(A.log)
#else
#define MATCHING_LENGTH (A.accepted_ballot == BALLOT(proposer) -> LENGTH(A.log) : 0)
#endif
#ifdef BUG_OLD_ACCEPT_TRUNCATES
#define HAS_NEW_ENTRIES(stop) true
#else
#define HAS_NEW_ENTRIES(stop) (A.accepted_ballot != BALLOT(proposer) || stop > LENGTH(A.log))
#endif

/* Deliver an Accept with the entries from `start` up to `stop`, and its answer. */
inline deliver_accept(proposer, start, stop) {
    d_step {
        P.phase == ACCEPTING && IS_SENT(start, stop) &&
            BALLOT(proposer) >= A.promised_ballot && start <= MATCHING_LENGTH;
        if
        :: HAS_NEW_ENTRIES(stop) ->
            A.log = PREFIX(A.log, start) + PREFIX(P.log, stop) - PREFIX(P.log, start)
        :: else
        fi;
        A.promised_ballot = BALLOT(proposer);
        A.accepted_ballot = BALLOT(proposer);
        printf("peer %d (%c) receives entries [%d, %d) of proposer %d\n",
               peer, A.status, start, stop, proposer);
        handle_accepted(proposer)
    }
}

#ifdef BUG_CLOSED_SET_FROM_ANY_BALLOT
#define HAS_RECENT_LOG true
#else
#define HAS_RECENT_LOG (A.accepted_ballot >= BALLOT(proposer))
#endif

/* CellClosed names a ballot and a length. A holder reads the closed set from its own log. */
inline deliver_closed(proposer) {
    d_step {
        P.committed_length > 0 && ENTRY(P.log, P.committed_length - 1) == CLOSE &&
            HAS_RECENT_LOG && LENGTH(A.log) >= P.committed_length;
        printf("peer %d reads the closed set of proposer %d from its log\n", peer, proposer);
        assert(PREFIX(A.log, P.committed_length) == PREFIX(P.log, P.committed_length))
    }
}

/* Deliver a request of `proposer` to `peer`, however old, and the answer to `proposer`. */
inline deliver_request(proposer) {
    if
    :: d_step {
        P.phase == PREPARING && BALLOT(proposer) >= A.promised_ballot;
        A.promised_ballot = BALLOT(proposer);
        TRACE_ANSWER(A.status);
        record_answer(P.promises, peer, A.status);
        adopt_better_log(proposer)
    }
#ifdef WITH_KNOWN_LOG
    /* The leader runs on `peer`, and starts from the log on that disk without a promise. */
    :: d_step {
        P.phase == PREPARING && ANSWERED(P.promises) == 0 && BALLOT(proposer) > A.promised_ballot;
        adopt_better_log(proposer)
    }
#endif
    :: deliver_closed(proposer)
    :: deliver_accept(proposer, 0, 1)
    :: deliver_accept(proposer, 0, 2)
    :: deliver_accept(proposer, 1, 2)
#if LOG_LIMIT == 3
    :: deliver_accept(proposer, 0, 3)
    :: deliver_accept(proposer, 1, 3)
    :: deliver_accept(proposer, 2, 3)
#endif
    fi
}

inline restart_process() {
    printf("peer %d starts a new process\n", peer);
    A.status = (A.has_wiped_marker -> WIPED : SUSPECT)
}

inline erase_disk() {
    A.promised_ballot = NONE;
    A.accepted_ballot = NONE;
    A.log = 0;
    A.has_wiped_marker = false
}

/* Install any disk that the requests so far could have produced, which includes every copy. */
inline restore_copy() {
    printf("peer %d is rolled back\n", peer);
    erase_disk();
#ifndef ONLY_INITIAL_COPY
    for (proposer : 0 .. BALLOTS - 1) {
        if
        :: A.promised_ballot = BALLOT(proposer)
        :: P.phase == ACCEPTING ->
            A.promised_ballot = BALLOT(proposer);
            A.accepted_ballot = BALLOT(proposer);
            index = (P.adopted_length == 0 -> 1 : P.adopted_length);
            do
            :: index < LOG_LIMIT -> index++
            :: break
            od;
            A.log = PREFIX(P.log, index);
            index = 0
        :: skip
        fi
    }
    proposer = 0;
    if
    :: CONTAINS(WIPE_PEERS, peer) -> A.has_wiped_marker = true
    :: skip
    fi
#endif
}

proctype run_acceptor(byte peer) {
    byte proposer;
    do
    ANY_PROPOSER(deliver_request)
    :: d_step { CONTAINS(RESTART_PEERS, peer); restart_process() }
    :: atomic { CONTAINS(ROLLBACK_PEERS, peer); restore_copy(); restart_process() }
    :: atomic { CONTAINS(SNAPSHOT_PEERS, peer); restore_copy(); A.status = FRESH }
    :: d_step {
        CONTAINS(WIPE_PEERS, peer);
        printf("peer %d is wiped\n", peer);
        erase_disk();
        A.has_wiped_marker = true;
        restart_process()
    }
    od
}

/* After phase 1 the leader appends all of its entries at once. A leader that appends them later
 * sends the same Accept messages, only later. */
inline finish_phase_one(proposer) {
    clear_answers(P.promises);
    P.highest_ballot = NONE;
    P.adopted_length = LENGTH(P.log);
    for (index : P.adopted_length .. LOG_LIMIT - 1) {
#ifdef ONE_ENTRY_KIND_PER_LEADER
        /* Leader 0 admits X, leader 1 closes, leader 2 admits Y. */
        P.log = P.log | (proposer == 0 -> ADMIT_X : 4 - proposer) << 2 * index
#else
        if
        :: P.log = P.log | ADMIT_X << 2 * index
        :: P.log = P.log | ADMIT_Y << 2 * index
        :: P.log = P.log | CLOSE << 2 * index
        fi
#endif
    }
    index = 0;
    printf("proposer %d adopts %d entries of its log [%d, %d, %d]\n",
           proposer, P.adopted_length, ENTRY(P.log, 0), ENTRY(P.log, 1), ENTRY(P.log, 2));
    P.phase = ACCEPTING
}

proctype run_leader(byte proposer) {
    atomic { IS_QUORUM(P.promises, ALL_PEERS); finish_phase_one(proposer) }
}

init {
    atomic {
        /* The lowest ballot has nothing to adopt, so the search starts after its phase 1. */
        finish_phase_one(0);
        for (index : 1 .. BALLOTS - 1) { run run_leader(index) }
        for (index : 0 .. N - 1) { run run_acceptor(index) }
        index = 0
    }
}
