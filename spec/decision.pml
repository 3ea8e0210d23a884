/* The fleet decision at one height: a log of one entry, with restarts, rollbacks and wipes.
 *
 * Property: no two proposers learn different decisions.
 */

#include "common.pml"

/* Rollbacks that the peer detects. */
#ifndef RESTORE_PEERS
#define RESTORE_PEERS 0
#endif

/* WITH_DUPLICATE_KEY: a second process, with a disk of its own, answers as peer 0. The previous
 * decision names the incarnation of the first. A restart that keeps an incarnation changes nothing
 * in this model, so every configuration covers it. */
#ifdef WITH_DUPLICATE_KEY
#define DISKS (N + 1)
#else
#define DISKS N
#endif
#define INDEX (peer % N)

/* With LOST_PEERS, the last proposer has the operator's recovery order, which names them. */
#ifdef LOST_PEERS
#define SURVIVORS (ALL_PEERS & ~LOST_PEERS)
#ifdef BUG_RECOVERY_BY_MAJORITY
#define IS_RECOVERY_QUORUM (COUNT(ANSWERED(P.answers) & SURVIVORS) >= MAJORITY(SURVIVORS))
#else
#define IS_RECOVERY_QUORUM ((ANSWERED(P.answers) & SURVIVORS) == SURVIVORS)
#endif
#define HAS_QUORUM \
    (proposer == BALLOTS - 1 -> IS_RECOVERY_QUORUM : IS_QUORUM(P.answers, ALL_PEERS))
#else
#define HAS_QUORUM IS_QUORUM(P.answers, ALL_PEERS)
#endif

#define OWN_DECISION(proposer) ((proposer) + 1)

#ifdef BUG_BALLOT_REUSED
/* Proposer 1 is proposer 0 after a rollback, with the same counter and no process nonce. */
#define BALLOT(proposer) ((proposer) == 0 -> 1 : (proposer))
#define FIRST_PROPOSER_PHASE DONE
#else
#define BALLOT(proposer) ((proposer) + 1)
#define FIRST_PROPOSER_PHASE ACCEPTING
#endif

typedef Proposer {
    byte phase = PREPARING;
    byte highest_ballot; /* highest accepted ballot in the promises so far */
    byte decision;
    Answers answers
}

typedef Acceptor {
    byte status = FRESH; /* in memory; the other fields are on disk */
    byte promised_ballot;
    byte accepted_ballot;
    byte decision;
    bool has_wiped_marker
}

Proposer proposers[BALLOTS];
Acceptor acceptors[DISKS];
byte chosen_decision; /* for the property only */

#define A acceptors[peer]

inline handle_promise(proposer) {
    TRACE_ANSWER(A.status);
    record_answer(P.answers, INDEX, A.status);
#ifndef BUG_NO_ADOPTION
    if
    :: A.accepted_ballot > P.highest_ballot ->
        P.highest_ballot = A.accepted_ballot;
        P.decision = A.decision
    :: else
    fi
#endif
}

inline handle_accept(proposer) {
    A.promised_ballot = BALLOT(proposer);
    A.accepted_ballot = BALLOT(proposer);
    A.decision = P.decision
}

inline handle_accepted(proposer) {
    TRACE_ANSWER(A.status);
    record_answer(P.answers, INDEX, A.status);
    if
    :: HAS_QUORUM ->
        printf("proposer %d learns decision %d\n", proposer, P.decision);
        assert(chosen_decision == NONE || chosen_decision == P.decision);
        chosen_decision = P.decision;
        clear_answers(P.answers);
        P.phase = DONE
    :: else
    fi
}

/* Deliver a request of `proposer` to `peer`, however old, and the answer to `proposer`. */
inline deliver_request(proposer) {
    if
    :: d_step {
        P.phase == PREPARING && BALLOT(proposer) >= A.promised_ballot;
        A.promised_ballot = BALLOT(proposer);
        handle_promise(proposer)
    }
    :: d_step {
#ifdef BUG_PROMISE_IGNORED
        P.phase >= ACCEPTING;
#else
        P.phase >= ACCEPTING && BALLOT(proposer) >= A.promised_ballot;
#endif
        handle_accept(proposer);
        if
        :: P.phase == ACCEPTING -> handle_accepted(proposer)
        :: else -> printf("peer %d accepts a delayed request of proposer %d\n", peer, proposer)
        fi
    }
    fi
}

inline restart_process() {
    printf("peer %d starts a new process\n", peer);
    A.status = (A.has_wiped_marker -> WIPED : SUSPECT)
}

inline erase_disk() {
    A.promised_ballot = NONE;
    A.accepted_ballot = NONE;
    A.decision = NONE;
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
        :: P.phase >= ACCEPTING -> handle_accept(proposer)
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
#ifdef BUG_ANSWER_BEFORE_FSYNC
    :: d_step { CONTAINS(RESTART_PEERS, peer); erase_disk(); restart_process() }
#endif
#ifdef BUG_INCARNATION_WITHOUT_PROOF
    :: atomic { CONTAINS(ROLLBACK_PEERS, peer); restore_copy() }
#else
    :: atomic { CONTAINS(ROLLBACK_PEERS, peer); restore_copy(); restart_process() }
#endif
    :: atomic {
        CONTAINS(RESTORE_PEERS, peer);
        restore_copy();
#ifndef BUG_RESTORE_IS_RESTART
        A.has_wiped_marker = true;
#endif
        restart_process()
    }
    :: atomic { CONTAINS(SNAPSHOT_PEERS, peer); restore_copy(); A.status = FRESH }
    :: d_step {
        CONTAINS(WIPE_PEERS, peer);
        printf("peer %d is wiped\n", peer);
        erase_disk();
#ifndef BUG_NO_WIPED_MARKER
        A.has_wiped_marker = true;
#endif
        A.status = WIPED
    }
    od
}

proctype run_proposer(byte proposer) {
    d_step {
        P.phase == PREPARING && HAS_QUORUM;
        P.decision = (P.decision == NONE -> OWN_DECISION(proposer) : P.decision);
        P.highest_ballot = NONE;
        clear_answers(P.answers);
        P.phase = ACCEPTING
    }
}

init {
    byte index;
    atomic {
        /* The lowest ballot has nothing to adopt, so the search starts after its phase 1. */
        proposers[0].phase = FIRST_PROPOSER_PHASE;
        proposers[0].decision = OWN_DECISION(0);
        for (index : 1 .. BALLOTS - 1) { run run_proposer(index) }
#if defined(WITH_DUPLICATE_KEY) && !defined(BUG_UNNAMED_INCARNATION_IS_FRESH)
        acceptors[N].status = SUSPECT;
#endif
        for (index : 0 .. DISKS - 1) { run run_acceptor(index) }
    }
}
