"""The content of report.json."""

from typing import Literal

from msgspec import Struct

from tallynet.formatting import format_count

Method = Literal["local_only", "voting", "centralized"]
FaultKind = Literal["kill", "partition"]
# Held-out top-1 fractions by method, then by test or by language.
Accuracies = dict[Method, dict[str, float]]


class RoundSummary(Struct, frozen=True, kw_only=True):
    round: int
    participant_count: int
    aborted_attempt_count: int
    labels_digest: str
    accuracy: Accuracies
    # For each phone that voted: from submitting its vote to holding the labels.
    seconds_to_labels: list[float]


class PeerTraffic(Struct, frozen=True):
    """Means per round of a peer's /metrics counters."""

    peer: int
    sent_bytes: float
    received_bytes: float


class FaultSummary(Struct, frozen=True, kw_only=True):
    round: int
    kind: FaultKind
    peers: list[int]  # killed or cut off
    audit_output: str

    def format_description(self) -> str:
        phones = f"phone{'s' * (len(self.peers) > 1)} {', '.join(map(str, self.peers))}"
        if self.kind == "kill":
            return (
                f"The processes of {phones} got SIGKILL during round {self.round}, "
                "and restarted once it was final."
            )
        return (
            f"A partition cut off {phones} during round {self.round}. It healed once the others "
            "had finalized that round; no cut-off peer had."
        )


class SleepSummary(Struct, frozen=True, kw_only=True):
    intermittent_count: int
    intermittent_peers: list[int]
    awake_limit: int  # of the intermittent phones
    visit_count: int

    def format_description(self) -> str:
        return (
            f"{format_count(self.intermittent_count, 'phone')} slept, with no peer process. They "
            f"woke {self.visit_count} times in all, at most {self.awake_limit} at a time, to learn "
            "from the rounds that they had missed, vote, and sleep again once the vote was "
            "acknowledged. The other devices stayed on, and kept the votes."
        )


class Report(Struct, frozen=True, kw_only=True):
    peer_count: int
    probe_count: int
    class_count: int
    rotation_count: int
    seed: int
    votes_on_every_probe: bool
    rounds: list[RoundSummary]
    accuracy: Accuracies  # after the last round
    language_accuracy: Accuracies  # after the last round
    language_peer_counts: dict[str, int] = {}  # by the first language
    traffic: list[PeerTraffic]
    faults: list[FaultSummary]
    sleep: SleepSummary | None
