"""The searches that check.py runs. README.md explains each model, switch and counterexample."""

from dataclasses import dataclass, replace


@dataclass(frozen=True)
class Configuration:
    model: str
    macros: tuple[str, ...]
    # A part of the assertion that must fail. None: the search must complete without an error.
    expected_violation: str | None = None

    @property
    def name(self) -> str:
        return " ".join((self.model, *self.macros))

    def add_macros(self, *macros: str) -> "Configuration":
        return replace(self, macros=(*self.macros, *macros))


def configure_model(model: str, *switches: str, **parameters: int | set[int]) -> Configuration:
    """Return a configuration that must pass. A set of peer indices becomes a bitmap."""
    values = {
        name: sum(1 << peer for peer in value) if isinstance(value, set) else value
        for name, value in parameters.items()
    }
    return Configuration(model, (*(f"{name}={value}" for name, value in values.items()), *switches))


def remove_rule(control: Configuration, switch: str, violation: str) -> list[Configuration]:
    """Return `control`, which must pass, and `control` with `switch`, which must fail."""
    return [control, replace(control.add_macros(switch), expected_violation=violation)]


def exceed_bound(configuration: Configuration, violation: str) -> list[Configuration]:
    return [replace(configuration, expected_violation=violation)]


TWO_DECISIONS = "chosen_decision"
TWO_RESULTS = "final_result"
DOUBLED_VOTER, WRONG_TALLY, DROPPED_VOTE = "is_doubled", "is_miscounted", "is_dropped"
UNACCOUNTED_VOTE, UNRECOVERED_VOTE, LOST_LEDGER = "is_unaccounted", "is_unrecovered", "is_lost"
ABANDONED_VOTE = "is_abandoned_early"
LOST_BATCH = "sum_holders"
TWO_VOTES = "acknowledged_vote==vote"
LOST_VOTE = "closed_vote==acknowledged_vote"
TWO_LOGS = "longest_committed_log"
WRONG_HOLDER_LOG = "acceptors["
STALE_CONFIRMATION = "chosen_height_at_start"
FALSELY_FRESH = f"status!={ord('F')}"
FALSELY_SUSPECT = "rolled_back"
BOTH_SIDES_DECIDE = "sides[1].has_decided"
MINORITY_DECIDES = "intermittent_peers!=0"
MINORITY_FINALIZES = "confirmed_round_at_cut"

# An arbitrary copy includes disks that never existed. A counterexample must not depend on one.
INITIAL = "ONLY_INITIAL_COPY"
ONE_KIND = "ONE_ENTRY_KIND_PER_LEADER"

_decision = configure_model("decision", INITIAL, N=3, BALLOTS=3)
_faulty_decision = configure_model(
    "decision", INITIAL, N=3, ROLLBACK_PEERS={0}, WIPE_PEERS={0}, RESTART_PEERS={0, 1, 2}
)
_wiped_decision = configure_model("decision", N=3, WIPE_PEERS={0, 1}, RESTART_PEERS={0, 1})
_restored_decision = configure_model("decision", INITIAL, N=3, RESTORE_PEERS={0, 1, 2})
_resumed_decision = configure_model("decision", INITIAL, N=5, SNAPSHOT_PEERS={0})
_resumed_cell = configure_model("cell_log", INITIAL, ONE_KIND, N=5, LOG_LIMIT=1, SNAPSHOT_PEERS={0})
_resumed_leader = configure_model("resumed_leader", N=4, BALLOTS=3)
_resumed_and_wiped = configure_model("resumed_leader", N=4, BALLOTS=3, WIPE_PEERS={1})
_confirmation = configure_model("confirmation", N=7, INTERMITTENT_PEERS={1, 2, 3, 4, 5, 6})
_duplicate_key = configure_model("decision", "WITH_DUPLICATE_KEY", N=3, RESTART_PEERS={0, 1, 2})
_recovery = configure_model("decision", N=6, LOST_PEERS={3, 4, 5}, RESTART_PEERS={0})
_cell = configure_model("cell_log", N=3, BALLOTS=2)
_short_cell = configure_model("cell_log", N=3, LOG_LIMIT=1)
_long_cell = configure_model("cell_log", ONE_KIND, N=3, BALLOTS=3)
_faulty_cell = configure_model("cell_log", INITIAL, ONE_KIND, N=3, ROLLBACK_PEERS={0})
_wiped_cell = configure_model("cell_log", ONE_KIND, N=3, WIPE_PEERS={0, 1})
_freshness = configure_model(
    "freshness", INITIAL, N=3, BALLOTS=3, ROLLBACK_PEERS={0}, WIPE_PEERS={0}, RESTART_PEERS={0}
)
_POLLS, _NONCES = "WITH_REPEATED_POLLS", "WITH_NONCE_IN_DECISION"
_polled_freshness = configure_model("freshness", _POLLS, N=3, RESTART_PEERS={0})
_named_freshness = configure_model("freshness", _NONCES, N=3, RESTART_PEERS={0})
_membership = configure_model("membership", N=5)
_GROWTH = {
    "GENESIS_REGISTRY": {0},
    "REGISTRY_OF_PROPOSER_0": {0, 1, 2},
    "REGISTRY_OF_PROPOSER_1": {0, 1, 2},
}
_wiped_genesis = configure_model("membership", N=3, WIPE_PEERS={0}, **_GROWTH)
_ONE_INTERMITTENT_PEER = {"N": 4, "INTERMITTENT_PEERS": {3}}
_intermittent_freshness = configure_model(
    "freshness", INITIAL, ROLLBACK_PEERS={3}, WIPE_PEERS={3}, **_ONE_INTERMITTENT_PEER
)
_intermittent_membership = configure_model(
    "membership",
    GENESIS_REGISTRY={0, 1, 2, 3},
    REGISTRY_OF_PROPOSER_0={1, 2, 3},
    **_ONE_INTERMITTENT_PEER,
)
_partition = configure_model("partition", N=5)
_partition_with_removal = configure_model("partition", N=5, REMOVED_PEERS={3, 4})
_partition_with_expiry = configure_model(
    "partition", "WITH_EXPIRY", N=5, INTERMITTENT_PEERS={1, 2, 3, 4}
)
_half_with_expiry = configure_model(
    "partition",
    "WITH_EXPIRY",
    N=8,
    MINORITY={0, 1, 2, 3},
    INTERMITTENT_PEERS=set(range(1, 8)),
    LAST_ROUND=2,
)
_one_upload = configure_model("ledger", VOTES={0}, UPLOADS=1)
_two_uploads = configure_model("ledger", VOTES={0})
_wiped_ledger = configure_model("ledger", VOTES={0}, UPLOADS=1, WIPE_PEERS={0})
_two_vectors = configure_model("ledger", VOTES={0, 1}, HEIGHTS=2)
_two_voters = configure_model("ledger", VOTES={0, 2}, HEIGHTS=2)
_removed_voter = configure_model("ledger", "WITH_REMOVAL", VOTES={2}, UPLOADS=1, HEIGHTS=2)
_windows = _two_voters.add_macros("WITH_WINDOWS")
_abandoned_vote = configure_model("ledger", "WITH_ABANDONED_VOTES", VOTES={0}, UPLOADS=1, HEIGHTS=4)
_keepers = configure_model("keepers", N=3, WIPE_PEERS={0, 1, 2})
_other_keepers = configure_model("keepers", N=4, HOLDING_PEERS={0, 1}, WIPE_PEERS={1, 2, 3})
_single_holder = _keepers.add_macros("HOLDING_PEERS=1")
_changing_keepers = configure_model("keepers", "WITH_KEEPER_CHANGES", N=3)
_replaced_keeper = configure_model("keepers", N=3, LEAVING_PEERS={0}, JOINING_PEERS={1, 2})
_leaving_keeper = configure_model(
    "keepers", N=4, HOLDING_PEERS={1, 2}, WIPE_PEERS={0, 3}, LEAVING_PEERS={0}
)

REMOVED_RULES = [
    *remove_rule(_decision, "BUG_NO_ADOPTION", TWO_DECISIONS),
    *remove_rule(_decision, "BUG_PROMISE_IGNORED", TWO_DECISIONS),
    *remove_rule(_decision, "BUG_BALLOT_REUSED", TWO_DECISIONS),
    *remove_rule(configure_model("decision", N=4), "BUG_HALF_IS_MAJORITY", TWO_DECISIONS),
    *remove_rule(_faulty_decision, "BUG_NO_SUSPECT_MARGIN", TWO_DECISIONS),
    *remove_rule(_wiped_decision, "BUG_ANSWER_BEFORE_FSYNC", TWO_DECISIONS),
    *remove_rule(_wiped_decision, "BUG_WIPED_COUNTS", TWO_DECISIONS),
    *remove_rule(_wiped_decision, "BUG_NO_WIPED_MARKER", TWO_DECISIONS),
    *remove_rule(_faulty_decision, "BUG_INCARNATION_WITHOUT_PROOF", TWO_DECISIONS),
    *remove_rule(_duplicate_key, "BUG_UNNAMED_INCARNATION_IS_FRESH", TWO_DECISIONS),
    *remove_rule(_restored_decision, "BUG_RESTORE_IS_RESTART", TWO_DECISIONS),
    *remove_rule(_resumed_decision, "BUG_PLAIN_MAJORITY", TWO_DECISIONS),
    *remove_rule(_resumed_cell, "BUG_PLAIN_MAJORITY", LOST_VOTE),
    *remove_rule(_resumed_leader, "BUG_REPLY_WITHOUT_DIGEST", TWO_LOGS),
    *remove_rule(_resumed_leader, "BUG_ENTRY_REPLACED", TWO_LOGS),
    *remove_rule(_resumed_leader, "BUG_CONFLICT_IGNORED", TWO_LOGS),
    *remove_rule(_resumed_leader, "BUG_SILENT_PEERS_RULED_OUT", TWO_LOGS),
    *remove_rule(_resumed_leader, "BUG_RESUMED_PEER_TRUSTED", TWO_LOGS),
    *remove_rule(_resumed_leader, "BUG_CLOSED_SET_BY_BALLOT", WRONG_HOLDER_LOG),
    *remove_rule(_resumed_and_wiped, "BUG_WIPED_PEERS_RULED_OUT", TWO_LOGS),
    *remove_rule(_confirmation, "BUG_PLAIN_CONFIRMING_MAJORITY", TWO_RESULTS),
    *remove_rule(_recovery, "BUG_RECOVERY_BY_MAJORITY", TWO_DECISIONS),
    *remove_rule(_wiped_cell, "BUG_NO_WIPED_LIMIT", LOST_VOTE),
    *remove_rule(_cell, "BUG_LAST_ADMIT_WINS", TWO_VOTES),
    *remove_rule(_cell, "BUG_ADMIT_AFTER_CLOSE", LOST_VOTE),
    *remove_rule(_short_cell, "BUG_ACKNOWLEDGE_BEFORE_COMMIT", TWO_VOTES),
    *remove_rule(_long_cell, "BUG_ADOPT_BY_LENGTH_ONLY", WRONG_HOLDER_LOG),
    *remove_rule(_long_cell, "BUG_ADOPT_BY_BALLOT_ONLY", TWO_LOGS),
    *remove_rule(_long_cell, "BUG_PARTIAL_FIRST_ACCEPT", TWO_LOGS),
    *remove_rule(_long_cell, "BUG_EXTEND_OTHER_BALLOT", WRONG_HOLDER_LOG),
    *remove_rule(_long_cell, "BUG_OLD_ACCEPT_TRUNCATES", TWO_LOGS),
    *remove_rule(_long_cell, "BUG_CLOSED_SET_FROM_ANY_BALLOT", WRONG_HOLDER_LOG),
    *remove_rule(_faulty_cell, "BUG_STATUS_OF_EARLIER_ANSWER", TWO_LOGS),
    *remove_rule(_freshness, "BUG_CONFIRMATION_WITHOUT_NONCE", STALE_CONFIRMATION),
    *remove_rule(_freshness, "BUG_CONFIRMATION_FROM_EARLIER_BALLOT", STALE_CONFIRMATION),
    *remove_rule(_polled_freshness, "BUG_ANSWER_OF_EARLIER_POLL", STALE_CONFIRMATION),
    *remove_rule(_named_freshness, "BUG_NONCE_IN_PROPOSAL", STALE_CONFIRMATION),
    *remove_rule(_freshness, "BUG_CONFIRMATION_DESPITE_PROPOSAL", STALE_CONFIRMATION),
    *remove_rule(_freshness, "BUG_CONFIRMATION_WITHOUT_QUORUM", STALE_CONFIRMATION),
    *remove_rule(_freshness, "BUG_FRESH_AT_CONFIRMED_HEIGHT", FALSELY_FRESH),
    *remove_rule(_freshness, "BUG_CONFIRMATION_ERASES_MARKER", FALSELY_SUSPECT),
    *remove_rule(_intermittent_freshness, "BUG_READINESS_COPIED", STALE_CONFIRMATION),
    *remove_rule(_membership, "BUG_REGISTRY_BEFORE_CHOSEN", TWO_DECISIONS),
    *remove_rule(_membership, "BUG_UNREGISTERED_PEER_COUNTS", TWO_DECISIONS),
    *remove_rule(_membership, "BUG_ANSWER_AT_PASSED_HEIGHT", TWO_DECISIONS),
    *remove_rule(_wiped_genesis, "BUG_NO_WIPED_LIMIT", TWO_DECISIONS),
    *remove_rule(_intermittent_membership, "BUG_LOWER_DECISION_ADOPTED", TWO_DECISIONS),
    *remove_rule(_intermittent_membership, "BUG_INTERMITTENT_PEER_COUNTS", TWO_DECISIONS),
    *remove_rule(_partition, "BUG_AWAKE_PEERS_ARE_ACCEPTORS", BOTH_SIDES_DECIDE),
    *remove_rule(_partition, "BUG_ALWAYS_ON_PEER_OMITTED", MINORITY_DECIDES),
    *remove_rule(_partition, "BUG_NO_CONFIRMATIONS", MINORITY_FINALIZES),
    *remove_rule(_partition, "BUG_VOTE_IS_CONFIRMATION", MINORITY_FINALIZES),
    *remove_rule(_partition, "BUG_MAJORITY_OF_ACCEPTORS", MINORITY_FINALIZES),
    *remove_rule(_partition_with_removal, "BUG_REMOVAL_LOWERS_MAJORITY", MINORITY_FINALIZES),
    *remove_rule(_partition, "BUG_CHECKPOINT_CONFIRMS", MINORITY_FINALIZES),
    *remove_rule(_partition_with_expiry, "BUG_UNLIMITED_EXPIRY", MINORITY_FINALIZES),
    *remove_rule(_two_uploads, "BUG_LISTED_VOTER_ADMITTED", DOUBLED_VOTER),
    *remove_rule(_two_uploads, "BUG_RECOVERY_IGNORES_OWN_BATCH", DOUBLED_VOTER),
    *remove_rule(_one_upload, "BUG_OPEN_CELL_OMITTED", UNACCOUNTED_VOTE),
    *remove_rule(_one_upload, "BUG_SUMMED_VOTER_RELEASED", UNACCOUNTED_VOTE),
    *remove_rule(_one_upload, "BUG_RELEASED_VOTES_DELETED", UNACCOUNTED_VOTE),
    *remove_rule(_one_upload, "BUG_UNRECORDED_SUM_DELETED", LOST_LEDGER),
    *remove_rule(_wiped_ledger, "BUG_SUM_RECORDED_BEFORE_STORED", LOST_LEDGER),
    *remove_rule(_wiped_ledger, "BUG_FINAL_BEFORE_RECOVERY_IS_STORED", LOST_LEDGER),
    *remove_rule(_two_vectors, "BUG_RELEASE_KEEPS_ATTEMPT", DROPPED_VOTE),
    *remove_rule(_two_voters, "BUG_FINAL_IGNORES_INVENTORY", UNRECOVERED_VOTE),
    *remove_rule(_windows, "BUG_WINDOW_PASSES_RECOVERABLE_VOTE", UNRECOVERED_VOTE),
    *remove_rule(_windows, "BUG_FINAL_BEFORE_LAST_WINDOW", UNRECOVERED_VOTE),
    *remove_rule(_removed_voter, "BUG_REMOVED_VOTER_COUNTS", "lacks_quorum"),
    *remove_rule(_keepers, "BUG_LOST_VOTES_UNREPORTED", LOST_BATCH),
    *remove_rule(_single_holder, "BUG_FEW_HOLDERS_UNREPORTED", LOST_BATCH),
    *remove_rule(_keepers, "BUG_MINORITY_STORES_SUM", LOST_BATCH),
    *remove_rule(_other_keepers, "BUG_RECEIPT_OF_EARLIER_HEIGHT", LOST_BATCH),
    *remove_rule(_other_keepers, "BUG_RECEIPTS_OF_RESTARTED_KEEPERS", LOST_BATCH),
    *remove_rule(_other_keepers, "BUG_UNPOLLED_RESTART_IGNORED", LOST_BATCH),
    *remove_rule(_changing_keepers, "BUG_FORMER_KEEPER_DELETES", LOST_BATCH),
    *remove_rule(_replaced_keeper, "BUG_REMOVAL_WITHOUT_HANDOVER", LOST_BATCH),
    *remove_rule(_leaving_keeper, "BUG_LEAVING_SERVER_KEEPS", LOST_BATCH),
]

# Every rule is in place, and the faults are just beyond the bounds.
EXCEEDED_BOUNDS = [
    *exceed_bound(configure_model("decision", INITIAL, N=4, ROLLBACK_PEERS={0, 1}), TWO_DECISIONS),
    *exceed_bound(configure_model("decision", INITIAL, N=3, SNAPSHOT_PEERS={0}), TWO_DECISIONS),
    *exceed_bound(
        configure_model("confirmation", N=5, INTERMITTENT_PEERS={1, 2, 3, 4}), TWO_RESULTS
    ),
    *exceed_bound(
        configure_model("decision", INITIAL, N=3, ROLLBACK_PEERS={0}, WIPE_PEERS={1}), TWO_DECISIONS
    ),
    *exceed_bound(
        configure_model("cell_log", INITIAL, ONE_KIND, N=3, LOG_LIMIT=1, ROLLBACK_PEERS={0, 1}),
        LOST_VOTE,
    ),
    *exceed_bound(configure_model("decision", N=3, LOST_PEERS={1, 2}), TWO_DECISIONS),
    *exceed_bound(configure_model("decision", N=2, WIPE_PEERS={0, 1}), TWO_DECISIONS),
    *exceed_bound(configure_model("membership", N=3, ROLLBACK_PEERS={0}, **_GROWTH), TWO_DECISIONS),
    *exceed_bound(
        configure_model(
            "freshness", INITIAL, N=3, BALLOTS=3, ROLLBACK_PEERS={0}, WIPE_PEERS={1}, LOSS_LIMIT=2
        ),
        STALE_CONFIRMATION,
    ),
    *exceed_bound(_partition.add_macros("CLAIM_MINORITY_DECIDES_NOTHING"), "has_decided"),
]

_ALL_FAULTS_ON_PEER_0 = {"ROLLBACK_PEERS": {0}, "WIPE_PEERS": {0}}
_TWO_FAULTY_PEERS = {"ROLLBACK_PEERS": {0}, "WIPE_PEERS": {0, 1}}

# Every rule is in place, and the faults reach the bounds. The longest searches start first.
LARGE_SEARCHES = [
    configure_model("ledger", VOTES={0, 2}, FOLDS=2, WIPE_PEERS={0}),
    configure_model("ledger", "WITH_REMOVAL", VOTES={0, 2}, CELLS=2),
    configure_model("ledger", WIPE_PEERS={0}),
    configure_model("ledger", "WITH_WINDOWS", "WITH_CODEC_RESET", VOTES={0, 2}),
    configure_model("ledger", "WITH_ABANDONED_VOTES", VOTES={0, 2}, CORRUPT_VOTES={2}),
    *remove_rule(_abandoned_vote, "BUG_RECOVERED_VOTE_ABANDONED", ABANDONED_VOTE),
    *remove_rule(_abandoned_vote, "BUG_VOTER_IS_NO_HOLDER", ABANDONED_VOTE),
    *remove_rule(
        configure_model("ledger", "WITH_REMOVAL", VOTES={0, 2}),
        "BUG_SUM_OF_ENDED_ATTEMPT",
        WRONG_TALLY,
    ),
    *remove_rule(
        configure_model("ledger", VOTES={0, 2}), "BUG_INVENTORY_OF_EARLIER_HEIGHT", UNRECOVERED_VOTE
    ),
    *remove_rule(
        configure_model("ledger", VOTES={0}, HEIGHTS=4), "BUG_RECOVERY_IGNORES_SUM", DOUBLED_VOTER
    ),
    *remove_rule(
        configure_model("ledger", VOTES={0, 1}), "BUG_EARLIER_LEDGER_ACKNOWLEDGES", DROPPED_VOTE
    ),
    configure_model("keepers", N=5, WIPE_PEERS={0, 1, 2, 3, 4}, LEAVING_PEERS={0}),
    configure_model("keepers", N=5, HOLDING_PEERS={0, 1}, WIPE_PEERS={0, 1, 2, 3, 4}),
    configure_model("keepers", "WITH_KEEPER_CHANGES", N=4, WIPE_PEERS={0, 1, 2, 3}),
    configure_model(
        "keepers",
        N=4,
        HEIGHTS=4,
        WIPE_PEERS={0, 1, 2, 3},
        LEAVING_PEERS={0, 1},
        JOINING_PEERS={2, 3},
    ),
    configure_model(
        "freshness", _POLLS, _NONCES, N=3, BALLOTS=3, RESTART_PEERS={0}, **_ALL_FAULTS_ON_PEER_0
    ),
    configure_model("cell_log", ONE_KIND, N=3, BALLOTS=3, ROLLBACK_PEERS={0}),
    configure_model("decision", N=3, BALLOTS=3, RESTART_PEERS={0, 1, 2}, **_ALL_FAULTS_ON_PEER_0),
    configure_model("cell_log", N=3, **_ALL_FAULTS_ON_PEER_0),
    configure_model("freshness", N=5, BALLOTS=3, ROLLBACK_PEERS={0}),
    configure_model("decision", N=5, RESTART_PEERS={0, 1, 2}, **_TWO_FAULTY_PEERS),
    configure_model("membership", N=5, ROLLBACK_PEERS={2}, WIPE_PEERS={2}),
    configure_model("cell_log", ONE_KIND, N=5, ROLLBACK_PEERS={0}),
    configure_model("decision", INITIAL, N=7, M=2, ROLLBACK_PEERS={0, 1}),
    configure_model("decision", N=4, RESTART_PEERS={0, 1, 2, 3}, **_TWO_FAULTY_PEERS),
    configure_model("freshness", N=3, BALLOTS=4, WIPE_PEERS={0}, RESTART_PEERS={0}),
    configure_model("decision", N=4, BALLOTS=3, ROLLBACK_PEERS={0}),
    configure_model("freshness", N=3, BALLOTS=4, ROLLBACK_PEERS={0}),
    configure_model(
        "freshness", N=3, BALLOTS=3, ROLLBACK_PEERS={0}, WIPE_PEERS={1}, RESTART_PEERS={1}
    ),
    configure_model("freshness", N=3, BALLOTS=3, ROLLBACK_PEERS={0, 1}),
    configure_model("freshness", N=3, BALLOTS=3, RESTART_PEERS={0}, **_ALL_FAULTS_ON_PEER_0),
    configure_model(
        "membership",
        N=4,
        REGISTRY_OF_PROPOSER_0={0, 1, 2, 3},
        REGISTRY_OF_PROPOSER_1={0, 1},
        ROLLBACK_PEERS={0},
    ),
    configure_model(
        "freshness", BALLOTS=3, ROLLBACK_PEERS={0, 3}, WIPE_PEERS={3}, **_ONE_INTERMITTENT_PEER
    ),
    configure_model("partition", N=7, MINORITY={0, 1, 2}),
    configure_model("partition", "WITH_EXPIRY", N=5),
    *remove_rule(_half_with_expiry, "BUG_EXPIRY_LOWERS_MAJORITY", MINORITY_FINALIZES),
    configure_model("cell_log", N=3, LOG_LIMIT=3),
    configure_model(
        "cell_log", ONE_KIND, "WITH_KNOWN_LOG", INITIAL, N=3, BALLOTS=3, ROLLBACK_PEERS={0}
    ),
    configure_model("cell_log", ONE_KIND, N=3, LOG_LIMIT=3, ROLLBACK_PEERS={0}),
    configure_model(
        "cell_log", ONE_KIND, N=3, LOG_LIMIT=1, ROLLBACK_PEERS={0}, WIPE_PEERS={0, 1, 2}
    ),
    *remove_rule(
        configure_model("resumed_leader", N=6, M=2, BALLOTS=3, ROLLBACK_PEERS={1}),
        "BUG_SUSPECTS_TRUSTED",
        TWO_LOGS,
    ),
    configure_model("resumed_leader", N=4, BALLOTS=3, LOG_LIMIT=2),
    configure_model("resumed_leader", N=4, BALLOTS=4, RESUMED_PROPOSER=2),
    configure_model("resumed_leader", N=5, BALLOTS=3, WIPE_PEERS={1}),
    configure_model("decision", N=4, BALLOTS=3, SNAPSHOT_PEERS={0}),
    configure_model("decision", N=5, SNAPSHOT_PEERS={0}, ROLLBACK_PEERS={1}),
    configure_model("decision", N=6, SNAPSHOT_PEERS={0}, WIPE_PEERS={1}),
    configure_model("decision", INITIAL, N=6, M=2, SNAPSHOT_PEERS={0}, ROLLBACK_PEERS={1}),
    configure_model("cell_log", ONE_KIND, N=4, SNAPSHOT_PEERS={0}),
    configure_model("decision", N=3, RESTORE_PEERS={0, 1, 2}, RESTART_PEERS={0, 1, 2}),
    configure_model("decision", "WITH_DUPLICATE_KEY", N=3, BALLOTS=3),
    configure_model("decision", "WITH_DUPLICATE_KEY", N=5, RESTART_PEERS={0, 1}),
    configure_model("decision", N=4, WIPE_PEERS={0, 1, 2}),
    configure_model("decision", N=3, WIPE_PEERS={0, 1, 2}),
    configure_model("decision", N=2, BALLOTS=3, RESTART_PEERS={0, 1}, **_ALL_FAULTS_ON_PEER_0),
    configure_model("decision", N=1, BALLOTS=3, WIPE_PEERS={0}, RESTART_PEERS={0}),
]

QUICK_CONFIGURATIONS = list(dict.fromkeys(REMOVED_RULES + EXCEEDED_BOUNDS))
ALL_CONFIGURATIONS = LARGE_SEARCHES + QUICK_CONFIGURATIONS
