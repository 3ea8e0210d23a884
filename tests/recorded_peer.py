"""A peer that answers from a recorded round."""

import hashlib

from msgspec.structs import replace

from tallynet.client import Client, ExpiredError
from tallynet.protocol.records.decision import Decision
from tallynet.protocol.records.serialization import encode_value

ROUND = 2


class RecordedPeer:
    """The answers of a real peer, as attributes that a test can alter."""

    def __init__(self, client: Client):
        self.api_url = client.api_url
        self.status = client.get_status()
        self.record = client.get_record(ROUND)
        self.labels = client.get_labels(ROUND)
        self.tally = client.get_tally(ROUND)
        self.genesis = client.get_genesis()
        self.decisions = [client.get_decision(h + 1) for h in range(self.record.height)]

    def get_status(self):
        return replace(self.status, height=len(self.decisions) + 1)

    def get_record(self, round_number):
        return self.record

    def get_labels(self, round_number, timeout):
        return self.labels

    def get_tally(self, round_number, timeout, permission):
        if self.tally is None:
            raise ExpiredError(410, "expired", "the tally is not retained")
        return self.tally

    def get_genesis(self):
        return self.genesis

    def get_decision(self, height):
        return self.decisions[height - 1]

    def read_last_decision(self):
        return Decision.decode_record(self.decisions[-1])

    def alter_decision(self, **changes):
        """Alter the last decision, and give the record its new hash."""
        self.decisions[-1] = encode_value(replace(self.read_last_decision(), **changes))
        decision_hash = hashlib.sha256(self.decisions[-1]).hexdigest()
        self.record = replace(self.record, decision_hash=decision_hash, height=len(self.decisions))

    def alter_outcome(self, **changes):
        self.alter_decision(outcome=replace(self.read_last_decision().outcome, **changes))
