/* Parameters and the quorum rule, included by every model.
 *
 * A set of peers is a bitmap in a byte. A macro whose name starts with BUG_ removes one safety
 * rule; check.py defines them one at a time.
 */

#ifndef N
#define N 3 /* peers, at most 8 */
#endif
#ifndef M
#define M 1 /* rollbacks that the rule tolerates in one instance */
#endif
#ifndef BALLOTS
#define BALLOTS 2 /* proposers, each with one ballot; 2 to 4 */
#endif

/* Faults strike the peers of these sets at any moment, any number of times. */
#ifndef ROLLBACK_PEERS
#define ROLLBACK_PEERS 0
#endif
#ifndef WIPE_PEERS
#define WIPE_PEERS 0
#endif
#ifndef RESTART_PEERS
#define RESTART_PEERS 0
#endif
#ifndef SNAPSHOT_PEERS
#define SNAPSHOT_PEERS 0 /* rolled back with their memory, so that they report no restart */
#endif

/* These are registered, but are no acceptors. */
#ifndef INTERMITTENT_PEERS
#define INTERMITTENT_PEERS 0
#endif
#define ACCEPTORS(registry) ((registry) & ~INTERMITTENT_PEERS)

#define NONE 0

/* Phases of a proposer. */
#define IDLE 0
#define PREPARING 1
#define ACCEPTING 2
#define DONE 3

/* Each model declares this array. */
#define P proposers[proposer]

/* A verification ignores printf; `check.py --trace` shows the lines of a counterexample. */
#define TRACE_ANSWER(status) \
    printf("peer %d (%c) answers phase %d of proposer %d\n", peer, status, P.phase, proposer)

#define BIT(peer) (1 << (peer))
#define ALL_PEERS (BIT(N) - 1)
#define CONTAINS(set, peer) (((set) >> (peer)) & 1)
#define COUNT(set) \
    (CONTAINS(set, 0) + CONTAINS(set, 1) + CONTAINS(set, 2) + CONTAINS(set, 3) + \
     CONTAINS(set, 4) + CONTAINS(set, 5) + CONTAINS(set, 6) + CONTAINS(set, 7))
#define MIN(first, second) ((first) < (second) -> (first) : (second))

/* What an acceptor reports about its disk in every answer. */
#define FRESH 'F'   /* this process has given every answer of this peer in the instance */
#define SUSPECT 'S' /* an earlier process may have answered, and the disk may be an old copy */
#define WIPED 'W'   /* an earlier process may have answered, and the disk was found empty */

/* The acceptors that answered one request, by reported status. The sets are disjoint. */
typedef Answers {
    byte fresh;
    byte suspect;
    byte wiped
}

#define ANSWERED(answers) (answers.fresh | answers.suspect | answers.wiped)

inline clear_answers(sets) {
    sets.fresh = 0;
    sets.suspect = 0;
    sets.wiped = 0
}

/* A peer that answers more than once counts once, with the best status that it reported. The
 * implementation keeps the worst, so each of its quorums is also a quorum here. */
inline record_answer(sets, responder, reported_status) {
    sets.fresh = sets.fresh | (reported_status == FRESH) << responder;
    sets.suspect = (sets.suspect | (reported_status == SUSPECT) << responder) & ~sets.fresh;
    sets.wiped = (sets.wiped | (reported_status == WIPED) << responder) &
        ~(sets.fresh | sets.suspect)
}

#define MAJORITY(members) (COUNT(members) / 2 + 1)

/* A quorum is half of the members, plus one for each answer that may come from a rolled-back peer,
 * up to M. Besides the suspects, one such peer may report that it is fresh. */
#if defined(BUG_HALF_IS_MAJORITY)
#define UNDETECTED_COUNT(members) 0
#elif defined(BUG_PLAIN_MAJORITY)
#define UNDETECTED_COUNT(members) (COUNT(members) % 2 == 0)
#else
#define UNDETECTED_COUNT(members) (COUNT(members) != 1 && COUNT(members) != 3)
#endif
#define REQUIRED_COUNT(members, suspect_count) \
    ((COUNT(members) + 1) / 2 + MIN(suspect_count + UNDETECTED_COUNT(members), M))

#ifdef BUG_NO_SUSPECT_MARGIN
#define SUSPECT_COUNT(answers) 0
#else
#define SUSPECT_COUNT(answers) COUNT(answers.suspect)
#endif

#ifdef BUG_WIPED_COUNTS
#define COUNTED(answers) ANSWERED(answers)
#else
#define COUNTED(answers) (answers.fresh | answers.suspect)
#endif

#define IS_MAJORITY_QUORUM(answers, members) \
    (COUNT(COUNTED(answers)) >= REQUIRED_COUNT(members, SUSPECT_COUNT(answers)))

#ifndef WIPE_TOLERANCE
#define WIPE_TOLERANCE(members) (COUNT(members) / 2) /* the fleet's; a cell has 0 */
#endif

#ifdef BUG_NO_WIPED_LIMIT
#define IS_UNANIMOUS_QUORUM(answers, members) (ANSWERED(answers) == (members))
#else
#define IS_UNANIMOUS_QUORUM(answers, members) \
    (ANSWERED(answers) == (members) && COUNT(answers.wiped) <= WIPE_TOLERANCE(members))
#endif

#define IS_QUORUM(answers, members) \
    (IS_MAJORITY_QUORUM(answers, members) || IS_UNANIMOUS_QUORUM(answers, members))

/* Options of a `do` loop: deliver(proposer) for any one proposer. */
#if BALLOTS == 2
#define ANY_PROPOSER(deliver) :: deliver(0) :: deliver(1)
#elif BALLOTS == 3
#define ANY_PROPOSER(deliver) :: deliver(0) :: deliver(1) :: deliver(2)
#elif BALLOTS == 4
#define ANY_PROPOSER(deliver) :: deliver(0) :: deliver(1) :: deliver(2) :: deliver(3)
#endif
