"""The public inputs that all learners of a network share."""

import hashlib
import math
from dataclasses import dataclass

import msgspec
import numpy as np

from tallynet.learning.bridge import Bridge
from tallynet.learning.learner import Array
from tallynet.protocol.genesis import MAXIMUM_PROBE_COUNT, Settings


@dataclass(frozen=True, eq=False)
class Task:
    """The probes and the classes. Every peer must use equal values."""

    probe_pool: Array  # numeric, one row per probe
    class_count: int
    probe_count: int  # per round
    # Probes that each round replaces with the next rows of `probe_pool`. It adds up to 1.5 points
    # of accuracy, but is 0 because the count model's memory grows with the probes that it has seen.
    # Raise it for a large fleet with memory to spare. See journal/learning-rotation.md.
    rotation_count: int = 0
    class_names: tuple[str, ...] = ()
    # Merges parameters between peers of one architecture. It adds 3 points of accuracy with 2,000
    # probes and 0.4 with 50,000, but is off because more probes gain more for fewer bytes. Set it
    # if there is too little public data for more probes. See journal/bridge.md.
    bridge: Bridge | None = None

    def __post_init__(self) -> None:
        if self.probe_pool.dtype.kind not in "biuf":
            raise ValueError(f"probe_pool has dtype {self.probe_pool.dtype}; expected numbers")
        if not 1 <= self.probe_count <= len(self.probe_pool):
            raise ValueError(
                f"probe_count is {self.probe_count}; expected 1 to {len(self.probe_pool)}, "
                "the size of the probe pool"
            )
        if not 0 <= self.rotation_count <= self.probe_count:
            raise ValueError(
                f"rotation_count is {self.rotation_count}; expected 0 to {self.probe_count}"
            )
        if self.bridge and self.probe_count + self.bridge.probe_count > MAXIMUM_PROBE_COUNT:
            raise ValueError(
                f"a stripe of the bridge has {self.bridge.probe_count} values; expected at most "
                f"{MAXIMUM_PROBE_COUNT - self.probe_count}, so raise the stripe count"
            )

    def compute_digest(self) -> str:
        """Return the value for `Settings.task_digest`."""
        pool = np.ascontiguousarray(self.probe_pool, self.probe_pool.dtype.newbyteorder("<"))
        sizes = (self.class_count, self.probe_count, self.rotation_count)
        header = (sizes, self.class_names, self.bridge, pool.dtype.str, pool.shape)
        return hashlib.sha256(msgspec.msgpack.encode(header) + pool.tobytes()).hexdigest()

    def create_settings(self) -> Settings:
        """Return the default settings of a network for this task. A bridge's probes come last."""
        bridge = self.bridge
        averaged_probe_count = bridge.probe_count if bridge else 0
        return Settings(
            probe_count=self.probe_count + averaged_probe_count,
            class_count=max(self.class_count, bridge.class_count if bridge else 0),
            averaged_probe_count=averaged_probe_count,
            task_digest=self.compute_digest(),
        )

    def format_init_options(self) -> str:
        """Return the options of `tallynet cluster init` that create a network for this task."""
        settings = self.create_settings()
        options = f"--probes {settings.probe_count} --classes {settings.class_count}"
        if self.bridge:
            options += f" --averaged-probes {settings.averaged_probe_count}"
        return f"{options} --task-digest {settings.task_digest}"

    def select_probes(self, round_number: int) -> Array:
        """Return the probes of a round: a window of the pool that advances by `rotation_count`.

        A probe keeps its index while it is in the window, so votes still compress against the
        previous labels.
        """
        if self.rotation_count == 0:
            return self.probe_pool[: self.probe_count]
        positions = (round_number - 1) * self.rotation_count + np.arange(self.probe_count)
        # A golden-ratio stride spreads the new probes evenly over the slices of the tally.
        stride = round(0.618 * self.probe_count)
        while math.gcd(stride, self.probe_count) != 1:
            stride += 1
        order = np.argsort(positions % self.probe_count * stride % self.probe_count)
        return np.asarray(self.probe_pool[positions[order] % len(self.probe_pool)])
