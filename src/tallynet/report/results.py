"""The content of report.json."""

from typing import Literal

from msgspec import Struct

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
    traffic: list[PeerTraffic]
    faults: list[FaultSummary]
