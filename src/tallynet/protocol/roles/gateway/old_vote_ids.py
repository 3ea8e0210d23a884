"""The closed sets of old rounds that returning phones have needed last, in 24 bytes for each id."""

import bisect
from array import array
from collections import OrderedDict

from tallynet.protocol.records.cell_log import Admissions
from tallynet.voter_protocol.statements import VOTE_ID_BYTES, pad_vote_id

MAX_ID_COUNT = 1_000_000
MAX_SET_COUNT = 1_024  # a lookup scans the sets of its round


class OldVoteIds:
    def __init__(self) -> None:
        # By (round, lowest voter), the least recently used first: ascending voters, and their ids.
        self._sets: OrderedDict[tuple[int, int], tuple[array[int], bytes]] = OrderedDict()
        self._keys: dict[int, list[tuple[int, int]]] = {}  # by round
        self._id_count = 0

    def find_vote_id(self, round_number: int, voter: int) -> bytes | None:
        for key in self._keys.get(round_number, ()):
            voters, ids = self._sets[key]
            position = bisect.bisect_left(voters, voter)
            if position < len(voters) and voters[position] == voter:
                self._sets.move_to_end(key)
                return ids[position * VOTE_ID_BYTES : (position + 1) * VOTE_ID_BYTES]
        return None

    def add_ids(self, round_number: int, admissions: Admissions) -> None:
        """`admissions` is not empty, and the round is final."""
        voters = array("i", sorted(admissions))
        if (key := (round_number, voters[0])) in self._sets:
            self._remove_set(key)
        self._sets[key] = (voters, b"".join(pad_vote_id(admissions[voter]) for voter in voters))
        self._keys.setdefault(round_number, []).append(key)
        self._id_count += len(voters)
        while self._id_count > MAX_ID_COUNT or len(self._sets) > MAX_SET_COUNT:
            self._remove_set(next(iter(self._sets)))

    def _remove_set(self, key: tuple[int, int]) -> None:
        self._id_count -= len(self._sets.pop(key)[0])
        self._keys[key[0]].remove(key)
        if not self._keys[key[0]]:
            del self._keys[key[0]]
