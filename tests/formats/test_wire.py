"""A peer of the previous release decodes each message type that it knows."""

import json
from pathlib import Path

from msgspec import inspect

from tallynet.protocol.messages.frames import MESSAGE_TYPES

SCHEMA_PATH = Path(__file__).with_name("wire_7.json")


def collect_fixed_arrays(value, arrays):
    """Add the fields of each message and named tuple: no decoder skips an element of those."""
    if isinstance(value, inspect.StructType | inspect.NamedTupleType):
        tag = getattr(value, "tag", None)
        name = f"{value.cls.__name__} {tag}"
        if value.cls in MESSAGE_TYPES or isinstance(value, inspect.NamedTupleType):
            arrays[name] = " ".join(field.name for field in value.fields)
    if isinstance(value, inspect.Type | inspect.Field):
        value = [getattr(value, name) for name in value.__struct_fields__]
    for item in value if isinstance(value, list | tuple) else ():
        collect_fixed_arrays(item, arrays)
    return arrays


def test_messages_of_cluster_version_7_keep_their_tags_and_fields():
    """`chain_tag` is a message's last element, so a new field needs a new message type."""
    expected = json.loads(SCHEMA_PATH.read_text())

    actual = collect_fixed_arrays(inspect.multi_type_info(MESSAGE_TYPES), {})

    assert {name: actual.get(name) for name in expected} == expected
