"""Changes a production function for the duration of a test, by a replacement in its source."""

import contextlib
import inspect
import re
from collections.abc import Callable, Iterator
from dataclasses import dataclass
from pathlib import Path
from types import CodeType

from tallynet.protocol.placement.layout import build_layout

NAME = re.compile(r"\b[A-Za-z_]\w*")


@dataclass(frozen=True)
class Patch:
    function: Callable[..., object]
    old_text: str
    new_text: str

    def edit_source(self, source: str) -> str:
        """A name of `old_text` that `source` lacks has been renamed, and matches any name."""
        renamed = set(NAME.findall(self.old_text)) - set(NAME.findall(source))
        pattern, groups = "", set()
        for part in re.split(f"({NAME.pattern})", self.old_text):
            if part in renamed:
                pattern += f"(?P={part})\\b" if part in groups else f"\\b(?P<{part}>\\w+)\\b"
                groups.add(part)
            else:
                pattern += re.escape(part)
        matches = list(re.finditer(pattern, source))
        assert len(matches) == 1, f"{self.function.__qualname__} has changed; update its patch"
        names = matches[0].groupdict()
        new_text = NAME.sub(lambda match: names.get(match[0], match[0]), self.new_text)
        return source[: matches[0].start()] + new_text + source[matches[0].end() :]


@contextlib.contextmanager
def apply_patches(patches: list[Patch]) -> Iterator[None]:
    """Replace each function's code object, so that every reference to the function is affected."""
    original_codes = [patch.function.__code__ for patch in patches]
    try:
        for patch in patches:
            patch.function.__code__ = _compile_patch(patch)
        build_layout.cache_clear()  # a layout contains quorum sizes
        yield
    finally:
        for patch, code in zip(patches, original_codes, strict=True):
            patch.function.__code__ = code
        build_layout.cache_clear()


def _compile_patch(patch: Patch) -> CodeType:
    code, source = patch.function.__code__, inspect.getsource(patch.function)
    module_source = Path(code.co_filename).read_text().replace(source, patch.edit_source(source))
    codes = _iterate_codes(compile(module_source, code.co_filename, "exec"))
    return next(other for other in codes if other.co_qualname == code.co_qualname)


def _iterate_codes(code: CodeType) -> Iterator[CodeType]:
    yield code
    for constant in code.co_consts:
        if isinstance(constant, CodeType):
            yield from _iterate_codes(constant)
