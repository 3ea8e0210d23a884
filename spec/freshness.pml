/* The freshness proof over two heights: a request, a poll that starts after it, and a reply;
 * or a chosen decision that names the process. That is the option WITH_NONCE_IN_DECISION. In
 * WITH_REPEATED_POLLS, a proposer runs phase 1 of its ballot any number of times, as a peer does.
 *
 * decision.pml and cell_log.pml assume that acceptors report their status truthfully. This model
 * derives the status as a peer does, and checks that assumption. Properties:
 *   - an acceptor that has lost an answer of a height never reports FRESH for that height, and
 *     reports SUSPECT only if a rollback, which counts towards M, took that answer;
 *   - a process is confirmed at a height only if that height was not chosen when it started.
 *
 * The fault bounds apply to each height by itself: different peers may fail in different heights.
 * An intermittent peer answers nothing, so its faults count for no bound.
 * Of the content of a decision, only the nonces matter here.
 */

#include "common.pml"

#ifndef LOSS_LIMIT
/* Acceptors that lose answers of one height through any fault. */
#define LOSS_LIMIT (COUNT(ACCEPTORS(ALL_PEERS)) / 2)
#endif

/* Proposers 0 and 1 compete for height 1, and the others for height 2. Each may start its ballot
 * long after its height has been chosen. */
#define HEIGHT(proposer) ((proposer) / 2 + 1)
#define BALLOT(proposer) ((proposer) % 2 + 1)
#define HEIGHTS 2
#define EVERY_HEIGHT 255

/* A request or a reply names a process by its nonce. The sets below contain a peer if they hold
 * the nonce of its running process, so a restart removes the peer from them. */
typedef Proposer {
    byte phase = IDLE;
    byte requests; /* nonces that had arrived when the poll started */
    byte named;    /* nonces in the decision that this proposer has created */
    bool has_seen_proposal;
    Answers answers
}

typedef Peer {
    /* In memory. */
    byte confirmed_height; /* the process is fresh above it; EVERY_HEIGHT before a FreshnessReply */
    /* On disk. */
    byte height = 1; /* lowest height that the peer does not know to be chosen */
    byte promised_ballot;
    bool has_accepted;
    byte wiped_height; /* "wiped through"; EVERY_HEIGHT is the marker of a lost disk */
    /* For the properties only. */
    byte chosen_height_at_start
}

typedef Instance {
    byte confirmations; /* nonces in the replies of this height that are in flight */
    /* For the properties and the fault bounds only: sets of peers. */
    byte answered;
    byte lost;
    byte rolled_back
}

Proposer proposers[BALLOTS];
Peer peers[N];
Instance instances[HEIGHTS];
byte chosen_height;

/* Temporary values, which are 0 between steps. */
byte index, status;

#define A peers[peer]
#define INSTANCE(height) instances[(height) - 1]
#define FAULTY_PEERS (ROLLBACK_PEERS | WIPE_PEERS | RESTART_PEERS)

#ifdef BUG_FRESH_AT_CONFIRMED_HEIGHT
#define IS_FRESH (A.height >= A.confirmed_height)
#else
#define IS_FRESH (A.height > A.confirmed_height)
#endif

inline answer_request(proposer) {
    A.promised_ballot = BALLOT(proposer);
    status = (IS_FRESH -> FRESH : (A.height <= A.wiped_height -> WIPED : SUSPECT));
    TRACE_ANSWER(status);
    if
    :: P.phase != DONE -> record_answer(P.answers, peer, status)
    :: else
    fi;
    if
    :: CONTAINS(INSTANCE(A.height).lost, peer) ->
        assert(status != FRESH);
        assert(status == WIPED || CONTAINS(INSTANCE(A.height).rolled_back, peer))
    :: else
    fi;
    INSTANCE(A.height).answered = INSTANCE(A.height).answered | BIT(peer) & FAULTY_PEERS;
    status = 0
}

#define MAY_ANSWER \
    (!CONTAINS(INTERMITTENT_PEERS, peer) && \
     A.height == HEIGHT(proposer) && BALLOT(proposer) >= A.promised_ballot)

/* Deliver a request of `proposer` to `peer`, however old, and the answer to `proposer`. */
inline deliver_request(proposer) {
    if
    :: d_step {
        P.phase == PREPARING && MAY_ANSWER;
        answer_request(proposer);
        P.has_seen_proposal = P.has_seen_proposal || A.has_accepted
    }
    :: d_step {
        P.phase >= ACCEPTING && MAY_ANSWER;
        answer_request(proposer);
        A.has_accepted = true;
        if
        :: IS_QUORUM(P.answers, ACCEPTORS(ALL_PEERS)) ->
            printf("proposer %d learns height %d\n", proposer, HEIGHT(proposer));
            chosen_height = (HEIGHT(proposer) > chosen_height -> HEIGHT(proposer) : chosen_height);
            /* Only the second ballot of a height can adopt a decision: that of the first. */
            INSTANCE(HEIGHT(proposer)).confirmations = INSTANCE(HEIGHT(proposer)).confirmations |
                proposers[proposer - P.has_seen_proposal].named;
            P.has_seen_proposal = false;
            clear_answers(P.answers);
            P.phase = DONE
        :: else
        fi
    }
    fi
}

/* Deliver a FreshnessReply of `undecided_height`, however old. */
inline deliver_freshness_reply(undecided_height) {
    d_step {
        A.confirmed_height == EVERY_HEIGHT &&
            CONTAINS(INSTANCE(undecided_height).confirmations, peer);
        printf("peer %d is confirmed at height %d\n", peer, undecided_height);
        assert(undecided_height > A.chosen_height_at_start);
        A.chosen_height_at_start = 0;
        A.confirmed_height = undecided_height;
        if
#ifdef BUG_CONFIRMATION_ERASES_MARKER
        :: A.wiped_height == EVERY_HEIGHT -> A.wiped_height = 0
#else
        :: A.wiped_height == EVERY_HEIGHT -> A.wiped_height = undecided_height
#endif
        :: else
        fi;
        discard_nonce()
    }
}

inline discard_nonce() {
    for (index : 0 .. BALLOTS - 1) {
        proposers[index].requests = proposers[index].requests & ~BIT(peer);
        proposers[index].named = proposers[index].named & ~BIT(peer)
    }
    for (index : 1 .. HEIGHTS) {
        INSTANCE(index).confirmations = INSTANCE(index).confirmations & ~BIT(peer)
    }
    index = 0
}

inline restart_process() {
    printf("peer %d starts a new process\n", peer);
    A.confirmed_height = EVERY_HEIGHT;
    A.chosen_height_at_start = chosen_height;
#ifndef BUG_CONFIRMATION_WITHOUT_NONCE
    discard_nonce()
#endif
}

inline enter_height(new_height) {
    A.height = new_height;
    A.promised_ballot = NONE;
    A.has_accepted = false
}

/* A disk from `first_height` loses the peer's answers of that height and of all later ones. */
#define LOSES(height, first_height) \
    ((height) >= (first_height) -> INSTANCE(height).answered & BIT(peer) : 0)
#define IS_WITHIN_LIMIT_AT(height, set, limit, first_height) \
    (COUNT(INSTANCE(height).set | LOSES(height, first_height)) <= (limit))
#define IS_WITHIN_LIMIT(set, limit, first_height) \
    (IS_WITHIN_LIMIT_AT(1, set, limit, first_height) && \
     IS_WITHIN_LIMIT_AT(2, set, limit, first_height))

inline record_loss(first_height, is_rollback) {
    for (index : first_height .. HEIGHTS) {
        INSTANCE(index).lost = INSTANCE(index).lost | LOSES(index, first_height);
        if
        :: is_rollback ->
            INSTANCE(index).rolled_back = INSTANCE(index).rolled_back | LOSES(index, first_height)
        :: else
        fi
    }
    index = 0
}

/* Install a copy from the start of `height_of_copy`, with or without the marker. */
inline restore_copy(height_of_copy, marker_of_copy) {
    d_step {
        CONTAINS(ROLLBACK_PEERS, peer) && height_of_copy <= chosen_height + 1 &&
            (marker_of_copy == 0 || CONTAINS(WIPE_PEERS, peer)) &&
            IS_WITHIN_LIMIT(rolled_back, M, height_of_copy) &&
            IS_WITHIN_LIMIT(lost, LOSS_LIMIT, height_of_copy);
        printf("peer %d is rolled back to height %d\n", peer, height_of_copy);
        record_loss(height_of_copy, true);
        enter_height(height_of_copy);
        A.wiped_height = marker_of_copy;
        restart_process()
    }
}

inline restore_any_copy(height_of_copy) {
    if
    :: restore_copy(height_of_copy, 0)
    :: restore_copy(height_of_copy, height_of_copy)
    :: restore_copy(height_of_copy, EVERY_HEIGHT)
    fi
}

proctype run_peer(byte peer) {
    do
    ANY_PROPOSER(deliver_request)
    :: deliver_freshness_reply(1)
    :: deliver_freshness_reply(2)
#ifdef BUG_READINESS_COPIED
    /* Peer 0 is ready, and answers a request with its own height and no poll. */
    :: d_step {
        A.confirmed_height == EVERY_HEIGHT && peers[0].confirmed_height <= peers[0].height;
        INSTANCE(peers[0].height).confirmations =
            INSTANCE(peers[0].height).confirmations | BIT(peer)
    }
#endif
    :: d_step { A.height <= chosen_height && A.height < HEIGHTS; enter_height(A.height + 1) }
    :: d_step { CONTAINS(RESTART_PEERS, peer); restart_process() }
#ifdef ONLY_INITIAL_COPY
    :: restore_copy(1, 0)
#else
    :: restore_any_copy(1)
    :: restore_any_copy(2)
#endif
    :: d_step {
        CONTAINS(WIPE_PEERS, peer) && IS_WITHIN_LIMIT(lost, LOSS_LIMIT, 1);
        printf("peer %d is wiped\n", peer);
        record_loss(1, false);
        enter_height(1);
        A.wiped_height = EVERY_HEIGHT;
        restart_process()
    }
    od
}

/* Every process that is not yet confirmed has sent FreshnessRequest. */
inline receive_freshness_requests() {
    for (index : 0 .. N - 1) {
        P.requests = P.requests | (peers[index].confirmed_height == EVERY_HEIGHT) << index
    }
    index = 0
}

#ifdef BUG_CONFIRMATION_DESPITE_PROPOSAL
#define MAY_CONFIRM true
#else
#define MAY_CONFIRM (!P.has_seen_proposal)
#endif
#ifdef BUG_CONFIRMATION_WITHOUT_QUORUM
#define IS_PREPARED (ANSWERED(P.answers) != 0)
#else
#define IS_PREPARED IS_QUORUM(P.answers, ACCEPTORS(ALL_PEERS))
#endif

inline confirm_requests() {
#ifdef BUG_CONFIRMATION_FROM_EARLIER_BALLOT
    receive_freshness_requests();
#endif
    if
    :: IS_PREPARED && MAY_CONFIRM ->
        INSTANCE(HEIGHT(proposer)).confirmations =
            INSTANCE(HEIGHT(proposer)).confirmations | P.requests
    :: else
    fi
}

proctype run_proposer(byte proposer) {
    d_step {
        HEIGHT(proposer) <= chosen_height + 1;
        printf("proposer %d starts its ballot\n", proposer);
        receive_freshness_requests();
        P.phase = PREPARING
    }
    do
#ifdef WITH_REPEATED_POLLS
    :: d_step {
        confirm_requests();
        printf("proposer %d starts another poll\n", proposer);
        receive_freshness_requests();
#ifndef BUG_ANSWER_OF_EARLIER_POLL
        P.has_seen_proposal = false;
        clear_answers(P.answers)
#endif
    }
#endif
    :: d_step {
        IS_PREPARED;
        confirm_requests();
#ifdef WITH_NONCE_IN_DECISION
        receive_freshness_requests();
        P.named = (P.has_seen_proposal -> 0 : P.requests);
#else
        P.has_seen_proposal = false;
#endif
#ifdef BUG_NONCE_IN_PROPOSAL
        INSTANCE(HEIGHT(proposer)).confirmations =
            INSTANCE(HEIGHT(proposer)).confirmations | P.named;
#endif
        P.requests = 0;
        clear_answers(P.answers);
        P.phase = ACCEPTING
    };
        break
    od
}

init {
    atomic {
        for (index : 0 .. BALLOTS - 1) { run run_proposer(index) }
        for (index : 0 .. N - 1) { run run_peer(index) }
        index = 0
    }
}
