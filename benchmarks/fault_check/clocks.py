"""Steps of a peer's wall clock. They are whole days, so the checker can subtract them again."""

import sysconfig
from pathlib import Path

DAY_SECONDS = 86_400
OFFSET_DAYS = (-400, -1, 0, 1, 400)
LIBRARY = Path(
    "/usr/lib", sysconfig.get_config_var("MULTIARCH") or "", "faketime/libfaketimeMT.so.1"
)


class Clock:
    def __init__(self, path: Path) -> None:
        self._path = path
        self.set_offset(0)

    def set_offset(self, day_count: int) -> None:
        """A running process reads it within 1 s."""
        (temporary_path := self._path.with_suffix(".tmp")).write_text(f"{day_count:+}d\n")
        temporary_path.replace(self._path)

    def build_command_prefix(self) -> list[str]:
        variables = {
            "LD_PRELOAD": LIBRARY.resolve(strict=True),
            "FAKETIME_TIMESTAMP_FILE": self._path,
            "FAKETIME_CACHE_DURATION": 1,
            "FAKETIME_DONT_FAKE_MONOTONIC": 1,
            "FAKETIME_FORCE_MONOTONIC_FIX": 0,  # with it, a thread that waits for the GIL spins
            "FAKETIME_DISABLE_SHM": 1,
            "NO_FAKE_STAT": 1,
        }
        return ["env", *(f"{name}={value}" for name, value in variables.items())]


def remove_offset(peer_time: float, reference_time: float) -> float:
    """Return the true time of `peer_time`, which is within 12 hours of `reference_time`."""
    return peer_time - DAY_SECONDS * round((peer_time - reference_time) / DAY_SECONDS)
