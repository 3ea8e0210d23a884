"""The public inputs that all learners of a network share."""

import abc
import hashlib
import math
from collections import Counter
from dataclasses import dataclass, replace
from typing import SupportsIndex

import msgspec
import numpy as np
from numpy.typing import ArrayLike

from tallynet.learning.arrays import convert_features, convert_names, get_column_names
from tallynet.learning.bridge import Bridge
from tallynet.learning.learner import Array
from tallynet.protocol.genesis import MAXIMUM_PROBE_COUNT, Settings

_HASH_BATCH_VALUE_COUNT = 2**20


class BaseTask(abc.ABC):
    """What a network must know of any task."""

    class_count: int
    probe_count: int  # per round, without the probes of the bridge
    bridge: Bridge | None
    minimum_label_votes: int
    # Whether the privacy of a vote depends on the network's minimum being at least the task's.
    requires_minimum_label_votes = False
    # Whether its learners then abstain, instead of failing, in a network that has a final round.
    abstains_below_minimum = False
    accuracy_probe_count = 0  # the last ones of `probe_count`; see `tally/accuracy.py`

    @abc.abstractmethod
    def compute_digest(self) -> str:
        """Return the value for `Settings.task_digest`."""

    def has_digest(self, digest: str) -> bool:
        return digest == self.compute_digest()

    def create_settings(self) -> Settings:
        """Return the default settings of a network for this task. A bridge's probes come last."""
        bridge = self.bridge
        bridge_probe_count = bridge.probe_count if bridge else 0
        return Settings(
            probe_count=self.probe_count + bridge_probe_count,
            class_count=max(self.class_count, bridge.class_count if bridge else 0),
            averaged_probe_count=self.accuracy_probe_count + bridge_probe_count,
            has_accuracy_probes=self.accuracy_probe_count > 0 or msgspec.UNSET,
            task_digest=self.compute_digest(),
            minimum_label_votes=self.minimum_label_votes,
            task_minimum_label_votes=(
                self.minimum_label_votes if self.requires_minimum_label_votes else msgspec.UNSET
            ),
        )

    def format_init_options(self) -> str:
        """Return the options of `tallynet cluster init` that create a network for this task."""
        settings = self.create_settings()
        options = f"--probes {settings.probe_count} --classes {settings.class_count}"
        if settings.averaged_probe_count:
            options += f" --averaged-probes {settings.averaged_probe_count}"
        if settings.has_accuracy_probes:
            options += " --accuracy-probes"
        options += f" --task-digest {settings.task_digest}"
        if settings.task_minimum_label_votes:
            options += f" --task-minimum-label-votes {settings.task_minimum_label_votes}"
        if self.minimum_label_votes > 1:
            options += f" --minimum-label-votes {self.minimum_label_votes}"
        return options


def check_bridge_size(bridge: Bridge | None, probe_count: int) -> None:
    if bridge and probe_count + bridge.probe_count > MAXIMUM_PROBE_COUNT:
        raise ValueError(
            f"a stripe of the bridge has {bridge.probe_count} values; expected at most "
            f"{MAXIMUM_PROBE_COUNT - probe_count}, so raise the stripe count"
        )


@dataclass(eq=False, init=False, frozen=True)
class Task(BaseTask):
    """The probes and the classes. Every peer must use equal values, which the digest verifies.

    The position of a name in `class_names` is its class index on every peer. `class_count` defaults
    to the number of names, and `probe_count` to the size of the pool.
    """

    probe_pool: Array  # numeric, one row per probe
    class_count: int
    probe_count: int  # per round
    # Probes that each round replaces with the next rows of `probe_pool`. It adds up to 1.5 points
    # of accuracy, but is 0 because the count model's memory grows with the probes that it has seen.
    # Raise it for a large fleet with memory to spare. See journal/decisions/learning-rotation.md.
    rotation_count: int
    class_names: tuple[str, ...]
    # Merges parameters between peers of one architecture. It adds 3 points of accuracy with 2,000
    # probes and 0.4 with 50,000, but is off because more probes gain more for fewer bytes. Set it
    # if there is too little public data for more probes. See journal/decisions/bridge.md.
    bridge: Bridge | None
    column_names: tuple[str, ...]  # by default those of `probe_pool`, if it is a DataFrame
    minimum_label_votes: int  # a setting of the network, and not part of the digest

    def __init__(
        self,
        probe_pool: ArrayLike,
        class_count: SupportsIndex | None = None,
        probe_count: SupportsIndex | None = None,
        rotation_count: SupportsIndex = 0,
        class_names: ArrayLike = (),
        bridge: Bridge | None = None,
        *,
        column_names: tuple[str, ...] = (),
        minimum_label_votes: SupportsIndex = 1,
    ) -> None:
        pool = convert_features("probe_pool", probe_pool)
        names = convert_names("class_names", class_names)
        if class_count is None and not names:
            raise ValueError("class_names is empty; expected the name of every class")
        class_count = _convert_count("class_count", class_count, len(names))
        probe_count = _convert_count("probe_count", probe_count, len(pool))
        rotation_count = _convert_count("rotation_count", rotation_count, 0)
        if not 1 <= probe_count <= len(pool):
            raise ValueError(
                f"probe_count is {probe_count}; expected 1 to {len(pool)}, the size of the pool"
            )
        if not 0 <= rotation_count <= probe_count:
            raise ValueError(f"rotation_count is {rotation_count}; expected 0 to {probe_count}")
        Settings(probe_count=probe_count, class_count=class_count)  # checks the network's limits
        if names and len(names) != class_count:
            raise ValueError(f"class_names has {len(names)} names; class_count is {class_count}")
        if len(set(names)) < len(names):
            raise ValueError(f"class_names repeats {Counter(names).most_common(1)[0][0]!r}")
        check_bridge_size(bridge, probe_count)
        vars(self).update(
            probe_pool=pool,
            class_count=class_count,
            probe_count=probe_count,
            rotation_count=rotation_count,
            class_names=names,
            bridge=bridge,
            column_names=tuple(map(str, column_names)) or get_column_names(probe_pool),
            minimum_label_votes=_convert_count("minimum_label_votes", minimum_label_votes, 1),
        )

    def encode_targets(self, targets: ArrayLike) -> Array:
        """Return the class index of each name in `targets`."""
        class_indices = {name: index for index, name in enumerate(self.class_names)}
        names = convert_names("targets", targets)
        try:
            return np.array([class_indices[name] for name in names], np.int64)
        except KeyError as error:
            raise ValueError(
                f"targets[{names.index(error.args[0])}] is {error}; expected one of the task's "
                f"{len(self.class_names)} class_names, which start with {self.class_names[:3]}"
            ) from None

    def compute_digest(self) -> str:
        """Return the value for `Settings.task_digest`. The width of the dtype has no effect."""
        pool, limits = self.probe_pool, np.iinfo(np.int32)
        if pool.dtype.kind == "f":
            return self._hash_content(np.dtype("f8"))
        is_narrow = limits.min <= int(pool.min(initial=0)) <= int(pool.max(initial=0)) <= limits.max
        return self._hash_content(np.dtype("i4" if is_narrow else "i8"))

    def has_digest(self, digest: str) -> bool:
        """Networks and checkpoints of format 1 have the digest of the pool in its own dtype.

        A task whose `class_names` are the class indices also matches the task without names.
        Networks of earlier releases have the digest of a bridge without its `extra_state_digest`,
        or also without its `function_names`, or also without its `structure_digest`.
        """
        if digest == self.compute_digest() or digest == self._hash_content(self.probe_pool.dtype):
            return True
        if self.bridge and self.bridge.architecture.structure_digest:
            architecture = self.bridge.architecture
            if architecture.extra_state_digest:
                architecture = msgspec.structs.replace(architecture, extra_state_digest="")
            elif architecture.function_names:
                architecture = msgspec.structs.replace(architecture, function_names=())
            else:
                architecture = msgspec.structs.replace(architecture, structure_digest="")
            bridge = msgspec.structs.replace(self.bridge, architecture=architecture)
            if replace(self, bridge=bridge).has_digest(digest):
                return True
        has_index_names = self.class_names == tuple(map(str, range(self.class_count)))
        return has_index_names and replace(self, class_names=()).has_digest(digest)

    def _hash_content(self, dtype: np.dtype[np.generic]) -> str:
        dtype, values = dtype.newbyteorder("<"), self.probe_pool.ravel()
        sizes = (self.class_count, self.probe_count, self.rotation_count)
        header = (sizes, self.class_names, self.bridge, dtype.str, self.probe_pool.shape)
        digest = hashlib.sha256(msgspec.msgpack.encode(header, enc_hook=np.generic.item))
        for start in range(0, len(values), _HASH_BATCH_VALUE_COUNT):
            digest.update(values[start : start + _HASH_BATCH_VALUE_COUNT].astype(dtype).tobytes())
        return digest.hexdigest()

    def select_probes(self, round_number: int) -> Array:
        return np.asarray(self.probe_pool[self.select_pool_rows(round_number)])

    def select_pool_rows(self, round_number: int) -> Array:
        """Return the rows of a round: a window of the pool that advances by `rotation_count`.

        A probe keeps its index while it is in the window, so votes still compress against the
        previous labels.
        """
        if self.rotation_count == 0:
            return np.arange(self.probe_count)
        positions = (round_number - 1) * self.rotation_count + np.arange(
            self.probe_count, dtype=np.int64
        )
        # A golden-ratio stride spreads the new probes evenly over the slices of the tally.
        stride = round(0.618 * self.probe_count)
        while math.gcd(stride, self.probe_count) != 1:
            stride += 1
        order = np.argsort(positions % self.probe_count * stride % self.probe_count)
        return np.asarray(positions[order] % len(self.probe_pool))


def _convert_count(name: str, value: SupportsIndex | None, default: int) -> int:
    if value is None:
        return default
    if isinstance(value, bool) or not isinstance(value, int | np.integer):
        raise ValueError(f"{name} has type {type(value).__name__}; expected an integer")
    return int(value)
