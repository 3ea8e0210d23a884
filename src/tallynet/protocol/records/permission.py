"""The operator's permission to read a tally that would show what its labels withhold."""

import re
from typing import Self

from msgspec import Struct

from tallynet.consensus.messages import Natural
from tallynet.consensus.peer_set import MAX_PEER_INDEX, PeerIndex

_TEXT = re.compile(r"([0-9]{1,18})\.([0-9]{1,8})\.([0-9a-f]{128})")


class TallyPermission(Struct, frozen=True, array_like=True):
    """It names its reader, so it is of no use to the peers that see it."""

    round_number: Natural
    reader: PeerIndex
    signature: bytes = b""

    @classmethod
    def parse_text(cls, text: str) -> Self:
        if (match := _TEXT.fullmatch(text.strip())) is None or int(match[2]) > MAX_PEER_INDEX:
            raise ValueError("the permission is not an output of `tallynet round permit`")
        return cls(int(match[1]), int(match[2]), bytes.fromhex(match[3]))

    def format_text(self) -> str:
        return f"{self.round_number}.{self.reader}.{self.signature.hex()}"
