"""What a learner process reports on its standard output, one JSON object per line."""

from msgspec import Struct

from tallynet.client import Acknowledgement
from tallynet.learning.evaluation import PhoneAccuracy


class VoteAcknowledged(Struct, frozen=True, tag=True):
    acknowledgement: Acknowledgement


class RoundCompleted(Struct, frozen=True, tag=True):
    phone_index: int
    round: int
    labels_digest: str
    seconds_to_labels: float | None  # None if the phone did not vote
    local_accuracy: PhoneAccuracy
    voting_accuracy: PhoneAccuracy


Event = VoteAcknowledged | RoundCompleted
