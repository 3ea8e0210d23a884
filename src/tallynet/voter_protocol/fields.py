"""The field types of the voter protocol, and records, which are sequences of fields."""

from collections.abc import Sequence
from typing import Any, ClassVar, Generic, NamedTuple, Protocol, Self, TypeVar

from msgspec import Struct
from msgspec.structs import astuple

PUBLIC_KEY_BYTES = 65  # an uncompressed point of P-256


class FormatError(ValueError):
    """Bytes are not a valid encoding. The decoders of this package raise no other exception."""


class Reader:
    def __init__(self, data: bytes) -> None:
        self._data = data
        self._offset = 0

    @property
    def remaining_size(self) -> int:
        return len(self._data) - self._offset

    def read_bytes(self, size: int) -> bytes:
        if size > self.remaining_size:
            raise FormatError(f"expected {size} bytes; {self.remaining_size} remain")
        self._offset += size
        return self._data[self._offset - size : self._offset]


class Field(Protocol):
    def encode_value(self, value: Any) -> bytes: ...

    def read_value(self, reader: Reader) -> Any: ...


class Unsigned(NamedTuple):
    size: int

    def encode_value(self, value: int) -> bytes:
        return value.to_bytes(self.size)

    def read_value(self, reader: Reader) -> int:
        return int.from_bytes(reader.read_bytes(self.size))


class Bounded(NamedTuple):
    """An unsigned integer of `size` bytes, from `minimum` to `maximum`."""

    minimum: int
    maximum: int
    size: int = 4

    def encode_value(self, value: int) -> bytes:
        return value.to_bytes(self.size)

    def read_value(self, reader: Reader) -> int:
        value = int.from_bytes(reader.read_bytes(self.size))
        if not self.minimum <= value <= self.maximum:
            raise FormatError(f"the value is {value}; expected {self.minimum} to {self.maximum}")
        return value


class Flag:
    def encode_value(self, value: bool) -> bytes:
        return bytes([value])

    def read_value(self, reader: Reader) -> bool:
        if (value := reader.read_bytes(1)[0]) > 1:
            raise FormatError(f"the flag is {value}; expected 0 or 1")
        return bool(value)


class Fixed(NamedTuple):
    size: int

    def encode_value(self, value: bytes) -> bytes:
        if len(value) != self.size:
            raise ValueError(f"the value has {len(value)} bytes; expected {self.size}")
        return value

    def read_value(self, reader: Reader) -> bytes:
        return reader.read_bytes(self.size)


class Blob:
    def encode_value(self, value: bytes) -> bytes:
        return U16.encode_value(len(value)) + value

    def read_value(self, reader: Reader) -> bytes:
        return reader.read_bytes(U16.read_value(reader))


class Text:
    def encode_value(self, value: str) -> bytes:
        return BLOB.encode_value(value.encode())

    def read_value(self, reader: Reader) -> str:
        try:
            return BLOB.read_value(reader).decode()
        except UnicodeDecodeError as error:
            raise FormatError(f"the text is not UTF-8: {error.reason}") from error


U8, U16, U32 = Unsigned(1), Unsigned(2), Unsigned(4)
INDEX = Bounded(0, 2**31 - 1)  # it fits the signed integers of every platform
POSITIVE = Bounded(1, 2**31 - 1)
TIME = Bounded(1, 2**63 - 1, 8)  # Unix time in milliseconds
FLAG, BLOB, TEXT = Flag(), Blob(), Text()
DIGEST = Fixed(32)


class Record(Struct, frozen=True):
    """Bytes after the last field are ignored, so that a later release can append fields."""

    FIELDS: ClassVar[tuple[Field, ...]]  # one for each attribute, in their order

    def encode_record(self) -> bytes:
        values = zip(self.FIELDS, astuple(self), strict=True)
        return b"".join(field.encode_value(value) for field, value in values)

    @classmethod
    def decode_record(cls, data: bytes) -> Self:
        reader, values = Reader(data), []
        for name, field in zip(cls.__struct_fields__, cls.FIELDS, strict=True):
            try:
                values.append(field.read_value(reader))
            except FormatError as error:
                raise FormatError(f"{cls.__name__}.{name}: {error}") from error
        return cls(*values)


_Record = TypeVar("_Record", bound=Record)


class Nested(Generic[_Record]):
    def __init__(self, record_type: type[_Record]) -> None:
        self._record_type = record_type

    def encode_value(self, value: _Record) -> bytes:
        return BLOB.encode_value(value.encode_record())

    def read_value(self, reader: Reader) -> _Record:
        return self._record_type.decode_record(BLOB.read_value(reader))


class Trailing(NamedTuple):
    """A field before which the record may end. It is then None, as are all later ones."""

    field: Field
    minimum_size: int = 1  # fewer remaining bytes are ignored

    def encode_value(self, value: Any) -> bytes:
        return b"" if value is None else self.field.encode_value(value)

    def read_value(self, reader: Reader) -> Any:
        return self.field.read_value(reader) if reader.remaining_size >= self.minimum_size else None


class Array(NamedTuple):
    """A `u16` count, which may be 0, and that many items."""

    item: Field

    def encode_value(self, value: Sequence[Any]) -> bytes:
        return U16.encode_value(len(value)) + b"".join(map(self.item.encode_value, value))

    def read_value(self, reader: Reader) -> tuple[Any, ...]:
        return tuple(self.item.read_value(reader) for _ in range(U16.read_value(reader)))


class Repeated(NamedTuple):
    item: Field
    max_count: int

    def encode_value(self, value: Sequence[Any]) -> bytes:
        return U8.encode_value(len(value)) + b"".join(map(self.item.encode_value, value))

    def read_value(self, reader: Reader) -> tuple[Any, ...]:
        if not 1 <= (count := U8.read_value(reader)) <= self.max_count:
            raise FormatError(f"the list has {count} items; expected 1 to {self.max_count}")
        return tuple(self.item.read_value(reader) for _ in range(count))
