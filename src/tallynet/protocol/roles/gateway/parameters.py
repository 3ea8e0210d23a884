"""The query parameters of the voter protocol's routes, and what its frontend adds to them."""

from collections.abc import Mapping
from typing import Annotated

import msgspec
from msgspec import Meta, Struct, field

from tallynet.voter_protocol.fields import INDEX, TIME, FormatError

_Index = Annotated[int, Meta(ge=0, le=INDEX.maximum)]
_Positive = Annotated[int, Meta(ge=1, le=INDEX.maximum)]
_Flag = Annotated[int, Meta(ge=0, le=1)]


class Parameters(Struct, frozen=True):
    list_sequence: _Positive = field(name="list")
    issued: Annotated[int, Meta(ge=0, le=TIME.maximum)] | None = None  # that list's `issue_time`
    after: _Index = 0
    base: _Flag = 0
    decided: _Flag = 0
    settings: _Flag = 0
    backlog: _Positive | None = None
    payload: str = ""
    offset: _Index = 0
    attempt: _Index = 0
    file: Annotated[str, Meta(pattern="^([0-9a-f]{64})?$")] = ""
    authorization: str = ""  # the header of that name
    address: str = ""  # the client's address group


def parse_parameters(query: Mapping[str, str]) -> Parameters:
    try:
        return msgspec.convert(dict(query), Parameters, strict=False)
    except (msgspec.ValidationError, UnicodeError) as error:
        raise FormatError(f"the query is invalid: {error}") from error
