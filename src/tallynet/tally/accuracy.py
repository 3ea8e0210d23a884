"""The fleet's accuracy, which voters report in the first four averaged probes.

A value is a fraction of the highest class, so the label is the exact mean over the voters.
"""

from collections.abc import Sequence

from msgspec import Struct

from tallynet.tally.vector import ABSTAIN, Vector

ACCURACY_PROBE_COUNT = 4
MINIMUM_ACCURACY_CLASS_COUNT = 101  # fewer classes cannot express a percentage


class FleetAccuracy(Struct, frozen=True):
    """Means over the voters of a round, on their held-out data, from 0 to 1, in probe order.

    They are of the models that voted, which have labels of earlier rounds only.
    """

    round: int
    top_1: float
    top_3: float
    baseline_top_1: float  # of each voter's best model without labels
    baseline_top_3: float

    def format_summary(self) -> str:
        return (
            f"Held-out accuracy of the voters of round {self.round}: "
            f"top-1 {self.top_1:.2%} ({self.baseline_top_1:.2%} with no network), "
            f"top-3 {self.top_3:.2%} ({self.baseline_top_3:.2%})."
        )


def encode_accuracy(fractions: Sequence[float], class_count: int) -> list[int]:
    return [int(fraction * (class_count - 1) + 0.5) for fraction in fractions]


def decode_accuracy(
    round_number: int, averaged_labels: Vector, class_count: int
) -> FleetAccuracy | None:
    """Return None if fewer voters have reported than a label needs."""
    labels = averaged_labels[:ACCURACY_PROBE_COUNT].tolist()
    if ABSTAIN in labels:
        return None
    return FleetAccuracy(round_number, *(label / (class_count - 1) for label in labels))
