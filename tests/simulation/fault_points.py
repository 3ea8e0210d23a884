"""Seeds a bug at a fault point, which is a production function that a test names and wraps."""

import contextlib
import functools
from collections.abc import Callable, Iterable, Iterator
from typing import NamedTuple
from unittest import mock

from tallynet.protocol.placement.layout import build_layout


class FaultPoint(NamedTuple):
    """`wrapper` takes the original function, and then the arguments of each call."""

    owner: object  # a class, or the module through which the protocol calls the function
    name: str
    wrapper: Callable[..., object]


class Altered:
    """Has the attributes of `original`, except for `values`."""

    def __init__(self, original, **values):
        assert all(hasattr(original, name) for name in values)
        vars(self).update(values, _original=original)

    def __getattr__(self, name):
        return getattr(self._original, name)


@contextlib.contextmanager
def inject_faults(points: Iterable[FaultPoint]) -> Iterator[None]:
    with contextlib.ExitStack() as stack:
        stack.callback(build_layout.cache_clear)
        for point in points:
            stack.enter_context(mock.patch.object(point.owner, point.name, _wrap_function(point)))
        build_layout.cache_clear()  # a layout contains quorum sizes
        yield


def _wrap_function(point):
    original = getattr(point.owner, point.name)

    @functools.wraps(original)
    def call_wrapper(*arguments, **keywords):
        return point.wrapper(original, *arguments, **keywords)

    return call_wrapper
