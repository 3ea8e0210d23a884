/* A membership change: the decision of height 1 fixes the registry of height 2, and so its
 * acceptors: the members that are not intermittent.
 *
 * Proposers 0 and 1 compete for height 1, each with another registry. Proposers 2 and 3 compete
 * for height 2. Property: at each height, no two proposers learn different decisions.
 *
 * A process that starts while height h is not chosen is confirmed at h at once, which is the
 * earliest that freshness.pml permits.
 */

#define BALLOTS 4
#include "common.pml"

#ifndef GENESIS_REGISTRY
#define GENESIS_REGISTRY 7 /* {0, 1, 2} */
#endif
#ifndef REGISTRY_OF_PROPOSER_0
#define REGISTRY_OF_PROPOSER_0 28 /* {2, 3, 4}: two joins and two removals */
#endif
#ifndef REGISTRY_OF_PROPOSER_1
#define REGISTRY_OF_PROPOSER_1 GENESIS_REGISTRY
#endif

#define HEIGHT(proposer) ((proposer) / 2 + 1)
#define BALLOT(proposer) ((proposer) % 2 + 1)
#define OWN_DECISION(proposer) ((proposer) + 1)
#define REGISTRY_AFTER(decision) \
    ((decision) == OWN_DECISION(0) -> REGISTRY_OF_PROPOSER_0 : REGISTRY_OF_PROPOSER_1)

typedef Proposer {
    byte phase = IDLE;
    byte registry; /* of its height */
    byte highest_ballot; /* highest accepted ballot in the promises so far */
    byte decision;
    Answers answers
}

typedef Peer {
    byte confirmed_height; /* in memory; the other fields are on disk */
    byte height = 1; /* lowest height that the peer does not know to be chosen */
    byte promised_ballot;
    byte accepted_ballot;
    byte decision;
    byte wiped_height
}

Proposer proposers[BALLOTS];
Peer peers[N];
byte chosen_decisions[2];

#define A peers[peer]
#define CHOSEN(height) chosen_decisions[(height) - 1]
#define UNDECIDED_HEIGHT (1 + (CHOSEN(1) != NONE) + (CHOSEN(2) != NONE))
#define STATUS \
    (A.height > A.confirmed_height -> FRESH : (A.height <= A.wiped_height -> WIPED : SUSPECT))

#ifdef BUG_UNREGISTERED_PEER_COUNTS
#define IS_ACCEPTOR true
#else
#ifdef BUG_INTERMITTENT_PEER_COUNTS
#define IS_ACCEPTOR CONTAINS(P.registry, peer)
#else
#define IS_ACCEPTOR CONTAINS(ACCEPTORS(P.registry), peer)
#endif
#endif
#define MAY_ANSWER \
    (IS_ACCEPTOR && A.height == HEIGHT(proposer) && BALLOT(proposer) >= A.promised_ballot)

/* Deliver a request of `proposer` to `peer`, however old, and the answer to `proposer`. */
inline deliver_request(proposer) {
    if
    :: d_step {
        P.phase == PREPARING && MAY_ANSWER;
        A.promised_ballot = BALLOT(proposer);
        TRACE_ANSWER(STATUS);
        record_answer(P.answers, peer, STATUS);
        if
        :: A.accepted_ballot > P.highest_ballot ->
            P.highest_ballot = A.accepted_ballot;
            P.decision = A.decision
        :: else
        fi
    }
#ifdef BUG_ANSWER_AT_PASSED_HEIGHT
    /* The peer has discarded its state of that height, so it reports no proposal. */
    :: d_step {
        P.phase == PREPARING && IS_ACCEPTOR && A.height > HEIGHT(proposer);
        TRACE_ANSWER(STATUS);
        record_answer(P.answers, peer, STATUS)
    }
    :: d_step {
        P.phase == ACCEPTING && IS_ACCEPTOR && A.height > HEIGHT(proposer);
        handle_accepted(proposer)
    }
#endif
    :: d_step {
        P.phase >= ACCEPTING && MAY_ANSWER;
        A.promised_ballot = BALLOT(proposer);
        A.accepted_ballot = BALLOT(proposer);
        A.decision = P.decision;
        if
        :: P.phase == ACCEPTING -> handle_accepted(proposer)
        :: else
        fi
    }
    fi
}

inline handle_accepted(proposer) {
    TRACE_ANSWER(STATUS);
    record_answer(P.answers, peer, STATUS);
    if
    :: IS_QUORUM(P.answers, ACCEPTORS(P.registry)) ->
        printf("proposer %d learns decision %d\n", proposer, P.decision);
        assert(CHOSEN(HEIGHT(proposer)) == NONE || CHOSEN(HEIGHT(proposer)) == P.decision);
        CHOSEN(HEIGHT(proposer)) = P.decision;
        clear_answers(P.answers);
        P.phase = DONE
    :: else
    fi
}

inline enter_height(new_height) {
    A.height = new_height;
    A.promised_ballot = NONE;
    A.accepted_ballot = NONE;
    A.decision = NONE
}

proctype run_peer(byte peer) {
    do
    ANY_PROPOSER(deliver_request)
    :: d_step { A.height == 1 && CHOSEN(1) != NONE; enter_height(2) }
#ifdef BUG_LOWER_DECISION_ADOPTED
    :: d_step { A.height == 2; printf("peer %d returns to height 1\n", peer); enter_height(1) }
#endif
    :: d_step { CONTAINS(RESTART_PEERS, peer); A.confirmed_height = UNDECIDED_HEIGHT }
    :: d_step {
        /* The copy is the initial disk, which knows only the genesis. */
        CONTAINS(ROLLBACK_PEERS, peer);
        printf("peer %d is rolled back\n", peer);
        enter_height(1);
        A.wiped_height = 0;
        A.confirmed_height = UNDECIDED_HEIGHT
    }
    :: d_step {
        CONTAINS(WIPE_PEERS, peer);
        printf("peer %d is wiped\n", peer);
        enter_height(1);
        A.wiped_height = UNDECIDED_HEIGHT;
        A.confirmed_height = UNDECIDED_HEIGHT
    }
    od
}

#ifdef BUG_REGISTRY_BEFORE_CHOSEN
/* Proposer 2 takes the registry from a proposal of height 1 that may never be chosen. */
#define PREVIOUS_DECISION (proposer == 2 -> proposers[0].decision : CHOSEN(1))
#else
#define PREVIOUS_DECISION CHOSEN(1)
#endif

proctype run_proposer(byte proposer) {
    d_step {
        HEIGHT(proposer) == 1 || PREVIOUS_DECISION != NONE;
        P.registry =
            (HEIGHT(proposer) == 1 -> GENESIS_REGISTRY : REGISTRY_AFTER(PREVIOUS_DECISION));
        /* The lowest ballot of a height has nothing to adopt, so its phase 1 is left out. */
        P.phase = (BALLOT(proposer) == 1 -> ACCEPTING : PREPARING);
        P.decision = OWN_DECISION(proposer)
    }
    d_step {
        P.phase == PREPARING && IS_QUORUM(P.answers, ACCEPTORS(P.registry));
        P.highest_ballot = NONE;
        clear_answers(P.answers);
        P.phase = ACCEPTING
    }
}

init {
    byte index;
    atomic {
        for (index : 0 .. BALLOTS - 1) { run run_proposer(index) }
        for (index : 0 .. N - 1) { run run_peer(index) }
    }
}
