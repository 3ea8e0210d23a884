/* A leader's machine is resumed from a snapshot, and proposes a second log in the same ballot.
 *
 * Proposers RESUMED_PROPOSER - 1 and RESUMED_PROPOSER are that process before and after the
 * snapshot was resumed. It runs on peer 0, whose acceptor is rolled back with it and stays fresh.
 * Either of the two can receive the answers to the other's requests, since a relay repeats them.
 * With LOG_LIMIT 1 the log is the fleet's, and otherwise a cell's.
 *
 * Properties:
 *   - of two committed logs, one is a prefix of the other;
 *   - a holder that is told of a commit reads only the committed entries from its own log.
 */

#include "common.pml"

#ifndef LOG_LIMIT
#define LOG_LIMIT 1 /* entries in a log; at most 2 */
#endif
#ifndef RESUMED_PROPOSER
#define RESUMED_PROPOSER 1
#endif
#define RESUMED_PEER 0
#if N < 4 || N > 6
#error "N must be 4, 5 or 6"
#endif

/* A log is a byte with three bits for each entry. It stands for its own digest. */
#define PREFIX(log, count) ((log) & (BIT(3 * (count)) - 1))
#define LENGTH(log) (((log) >= 1) + ((log) >= 8))
#define IS_PREFIX(first, second) (PREFIX(second, LENGTH(first)) == (first))

#define BALLOT(proposer) ((proposer) + ((proposer) < RESUMED_PROPOSER))

typedef Leader {
    byte phase = PREPARING;
    byte highest_ballot; /* highest accepted ballot in the promises so far */
    byte reports[N];     /* by acceptor: its log, if that is of `highest_ballot` */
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
byte longest_committed_log; /* for the properties only */

/* Temporary values, which are 0 between steps. */
byte index, other, dissenters;
bool has_conflict;

#define A acceptors[peer]

inline handle_promise(proposer) {
    TRACE_ANSWER(A.status);
    record_answer(P.promises, peer, A.status);
    if
    :: A.accepted_ballot > P.highest_ballot ->
        P.highest_ballot = A.accepted_ballot;
        for (index : 0 .. N - 1) { P.reports[index] = 0 }
        index = 0
    :: else
    fi;
    P.reports[peer] = (A.accepted_ballot == P.highest_ballot -> A.log : 0)
}

#ifdef BUG_REPLY_WITHOUT_DIGEST
#define HAS_OWN_ENTRIES true
#else
#define HAS_OWN_ENTRIES IS_PREFIX(A.log, P.log)
#endif

/* The answer names the acceptor's log. It counts for each entry, if the leader has that log. */
inline handle_accepted(proposer) {
    for (index : P.committed_length .. (HAS_OWN_ENTRIES -> LENGTH(A.log) : 0) - 1) {
        record_answer(P.accepted[index], peer, A.status);
        if
        :: IS_QUORUM(P.accepted[index], ALL_PEERS) -> P.committed_length = index + 1
        :: else
        fi
    }
    for (index : 0 .. P.committed_length - 1) { clear_answers(P.accepted[index]) }
    index = PREFIX(P.log, P.committed_length);
    assert(IS_PREFIX(longest_committed_log, index) || IS_PREFIX(index, longest_committed_log));
    longest_committed_log = longest_committed_log | index;
    index = 0
}

#define KEPT_LENGTH (A.accepted_ballot == BALLOT(proposer) -> LENGTH(A.log) : 0)

/* Deliver an Accept with the entries from `start` up to `stop`, and its answer. The acceptor does
 * not compare the entries before `start`, so its log can mix those of the two processes. */
inline deliver_accept(proposer, start, stop) {
    d_step {
        P.phase == ACCEPTING && stop >= P.adopted_length &&
            BALLOT(proposer) >= A.promised_ballot && start <= KEPT_LENGTH;
#ifdef BUG_ENTRY_REPLACED
        index = (stop >= KEPT_LENGTH -> start : KEPT_LENGTH);
#else
        index = KEPT_LENGTH;
#endif
        A.log = PREFIX(A.log, index) | PREFIX(P.log, stop) & ~PREFIX(P.log, index);
        A.promised_ballot = BALLOT(proposer);
        A.accepted_ballot = BALLOT(proposer);
        printf("peer %d (%c) receives entries [%d, %d) of proposer %d\n",
               peer, A.status, start, stop, proposer);
        handle_accepted(proposer)
    }
}

#ifdef BUG_CLOSED_SET_BY_BALLOT
#define HAS_COMMITTED_LOG \
    (A.accepted_ballot >= BALLOT(proposer) && LENGTH(A.log) >= P.committed_length)
#else
#define HAS_COMMITTED_LOG IS_PREFIX(PREFIX(P.log, P.committed_length), A.log)
#endif

inline deliver_request(proposer) {
    if
    :: d_step {
        P.phase == PREPARING && BALLOT(proposer) >= A.promised_ballot;
        A.promised_ballot = BALLOT(proposer);
        /* One answer of each peer counts. The code keeps all, which only refuses more logs. */
        if
        :: !CONTAINS(ANSWERED(P.promises), peer) -> handle_promise(proposer)
        :: else
        fi
    }
    :: d_step {
        P.committed_length > 0 && HAS_COMMITTED_LOG;
        printf("peer %d reads the committed entries of proposer %d\n", peer, proposer);
        assert(PREFIX(A.log, P.committed_length) == PREFIX(P.log, P.committed_length))
    }
    :: deliver_accept(proposer, 0, 1)
#if LOG_LIMIT == 2
    :: deliver_accept(proposer, 0, 2)
    :: deliver_accept(proposer, 1, 2)
#endif
    fi
}

inline erase_disk() {
    A.promised_ballot = NONE;
    A.accepted_ballot = NONE;
    A.log = 0
}

proctype run_acceptor(byte peer) {
    byte proposer;
    do
    ANY_PROPOSER(deliver_request)
    :: d_step { peer == RESUMED_PEER; printf("peer %d is resumed\n", peer); erase_disk() }
    :: d_step { CONTAINS(RESTART_PEERS, peer); A.status = (A.has_wiped_marker -> WIPED : SUSPECT) }
    :: d_step {
        CONTAINS(ROLLBACK_PEERS, peer);
        printf("peer %d is rolled back\n", peer);
        erase_disk();
        A.status = SUSPECT
    }
    :: d_step {
        CONTAINS(WIPE_PEERS, peer);
        printf("peer %d is wiped\n", peer);
        erase_disk();
        A.has_wiped_marker = true;
        A.status = WIPED
    }
    od
}

/* The acceptors that may have, or may yet accept, an entry that the adopted log lacks. */
#if defined(BUG_SILENT_PEERS_RULED_OUT)
#define UNKNOWN_PEERS P.promises.wiped
#elif defined(BUG_WIPED_PEERS_RULED_OUT)
#define UNKNOWN_PEERS (ALL_PEERS & ~ANSWERED(P.promises))
#else
#define UNKNOWN_PEERS (ALL_PEERS & ~(P.promises.fresh | P.promises.suspect))
#endif
#ifdef BUG_RESUMED_PEER_TRUSTED
#define SUPPORT COUNT(dissenters | UNKNOWN_PEERS)
#else
#define SUPPORT COUNT(dissenters | UNKNOWN_PEERS | BIT(RESUMED_PEER))
#endif
#ifdef BUG_SUSPECTS_TRUSTED
#define SUSPECT_SUPPORT 0
#else
#define SUSPECT_SUPPORT MIN(COUNT(P.promises.suspect & ~dissenters & ~BIT(RESUMED_PEER)), M - 1)
#endif
#ifdef BUG_CONFLICT_IGNORED
#define IS_RULED_OUT true
#else
#define IS_RULED_OUT (SUPPORT + SUSPECT_SUPPORT < REQUIRED_COUNT(ALL_PEERS, 0))
#endif

/* Adopt the log that acceptor `source` has reported, if no other can have been committed. */
inline adopt_log(proposer, source) {
    d_step {
        P.phase == PREPARING && IS_QUORUM(P.promises, ALL_PEERS);
        for (index : 0 .. N - 1) {
            dissenters = dissenters | !IS_PREFIX(P.reports[index], P.reports[source]) << index;
            for (other : 0 .. N - 1) {
                has_conflict = has_conflict || !IS_PREFIX(P.reports[index], P.reports[other]) &&
                    !IS_PREFIX(P.reports[other], P.reports[index])
            }
        }
        if
        :: dissenters == 0 || has_conflict && P.reports[source] != 0 && IS_RULED_OUT ->
            P.log = P.reports[source];
            P.adopted_length = LENGTH(P.log);
            for (index : P.adopted_length .. LOG_LIMIT - 1) {
                P.log = P.log | (proposer + 1) << 3 * index
            }
            printf("proposer %d adopts %d entries of its log %o\n", proposer, P.adopted_length, P.log);
            for (index : 0 .. N - 1) { P.reports[index] = 0 }
            clear_answers(P.promises);
            P.highest_ballot = NONE;
            P.phase = ACCEPTING
        :: else
        fi;
        index = 0;
        other = 0;
        dissenters = 0;
        has_conflict = false
    }
}

proctype run_leader(byte proposer) {
    do
    :: adopt_log(proposer, 0)
    :: adopt_log(proposer, 1)
    :: adopt_log(proposer, 2)
    :: adopt_log(proposer, 3)
#if N > 4
    :: adopt_log(proposer, 4)
#endif
#if N > 5
    :: adopt_log(proposer, 5)
#endif
    od
}

init {
    atomic {
        /* The lowest ballot has nothing to adopt, so the search starts after its phase 1. */
        proposers[0].phase = ACCEPTING;
        proposers[0].log = PREFIX(9, LOG_LIMIT);
#if RESUMED_PROPOSER == 1
        proposers[1].phase = ACCEPTING;
        if
        :: proposers[1].log = PREFIX(18, LOG_LIMIT)
        :: LOG_LIMIT == 2 -> proposers[1].log = 17 /* the snapshot has the first entry */
        fi;
#endif
        for (index : 1 .. BALLOTS - 1) { run run_leader(index) }
        for (index : 0 .. N - 1) { run run_acceptor(index) }
        index = 0
    }
}
