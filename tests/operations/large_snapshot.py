"""What the dashboard would read from a stalled fleet of 40,000 peers in 100 cohorts."""

from collections import defaultdict
from random import Random

from msgspec.structs import replace

from tallynet.dashboard.snapshot import SHOWN_ROUND_COUNT, FinalRound, Snapshot
from tallynet.protocol.interface import AbortedAttempt, CohortParticipation, RoundRecord
from tallynet.protocol.records.progress import Progress
from tallynet.runtime.api.bodies import Attendance, CohortAttendance, PeerStatus

PEER_COUNT, COHORT_COUNT, OPEN_ROUND, NOW = 40_000, 100, 12_345, 1_800_000_000
COHORT_SIZE = PEER_COUNT // COHORT_COUNT
NAMES = ["w" * 64, *(f"language-{index}" for index in range(1, COHORT_COUNT))]


def build_large_snapshot(**status_fields):
    random, cohorts = Random(1), {}
    for offset, name in enumerate(NAMES):
        missing = random.sample(range(offset, PEER_COUNT, COHORT_COUNT), 260 - offset)
        cohorts[name] = CohortAttendance(
            registered_count=COHORT_SIZE,
            vote_count=COHORT_SIZE - len(missing),
            not_voted=sorted(missing[90:]),
            unreachable=sorted(missing[:90]),
        )
    status = PeerStatus(
        state="ready",
        first_missing_round=None,
        height=OPEN_ROUND,
        slice_count=1,
        conflicting_peers=[],
        pending_removals=None,
        averaged_probe_count=0,
        task_digest="",
        storage_error=None,
        **dict.fromkeys(("peer", "proposer", "cell_leader"), PEER_COUNT - 1),
        last_final_round=OPEN_ROUND - 1,
        attempt=1,
        cell=311,
        registered_count=PEER_COUNT,
        always_on_count=PEER_COUNT,
        decision_quorum=24_000,
        target_vote_count=24_000,
        probe_count=50_000,
        class_count=32_000,
        genesis_digest="ab" * 32,
        progress=Progress(18_950, 24_000, 31_000, "the quorum has not voted"),
        cause="waiting_for_votes",
        vote="admitted",
    )
    numbers = range(OPEN_ROUND - 1, 0, -1)[:SHOWN_ROUND_COUNT]
    final_rounds = [build_final_round(number, random) for number in numbers]
    attendance = Attendance(OPEN_ROUND, 1, True, cohorts)
    metrics = defaultdict(lambda: 123_456.0)
    return Snapshot(
        NOW,
        replace(status, **status_fields),
        metrics,
        final_rounds[0].record,
        attendance,
        final_rounds,
    )


def build_final_round(round_number, random):
    counts = [random.randint(150 + index, 300 + index) for index in range(COHORT_COUNT)]
    reason = "cell 17 has too few reachable holders to commit"
    record = RoundRecord(
        round=round_number,
        state="final",
        attempt=1,
        aborted_attempts=[AbortedAttempt(1, reason)] * (round_number % 7 == 0),
        registered_count=PEER_COUNT,
        labels_digest=random.randbytes(32).hex(),
        cohorts={
            name: CohortParticipation(count, COHORT_SIZE)
            for name, count in zip(NAMES, counts, strict=True)
        },
        opened_time=NOW - random.uniform(100, 900),
        quorum_time=NOW - 32,
        proposed_time=NOW,
    )
    return FinalRound(record, sum(counts), random.uniform(0.9, 1), random.uniform(0.01, 0.2))
