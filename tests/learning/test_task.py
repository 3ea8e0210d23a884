from dataclasses import replace

import numpy as np
import pytest

from tallynet.learning import Bridge, Task
from tallynet.learning.bridge import Architecture

ARCHITECTURE = Architecture("model", 25, 4, "a")


def test_digest_covers_every_field_but_not_the_memory_layout():
    task = Task(np.arange(20).reshape(10, 2), class_count=30, probe_count=5)
    variants = [
        replace(task, probe_pool=task.probe_pool[::-1]),
        replace(task, probe_pool=task.probe_pool.reshape(5, 4)),
        replace(task, class_count=31),
        replace(task, probe_count=6),
        replace(task, rotation_count=1),
        replace(task, class_names=("a",)),
        replace(task, bridge=Bridge(ARCHITECTURE)),
        replace(task, bridge=Bridge(ARCHITECTURE, period=2)),
        replace(task, bridge=Bridge(Architecture("model", 25, 4, "b"))),
    ]
    assert len({variant.compute_digest() for variant in [task, *variants]}) == len(variants) + 1
    big_endian = replace(task, probe_pool=np.asfortranarray(task.probe_pool, ">i8"))
    assert big_endian.compute_digest() == task.compute_digest()


def test_bridge_adds_averaged_probes_and_the_classes_of_its_values():
    task = Task(np.arange(5), class_count=2, probe_count=5, bridge=Bridge(ARCHITECTURE))
    assert task.format_init_options().startswith("--probes 17 --classes 255 --averaged-probes 12 ")


def test_equal_value_limits_give_equal_digests():
    bridges = (Bridge(ARCHITECTURE, value_limit=limit) for limit in (2, 2.0))
    assert len({Task(np.arange(5), 2, 5, bridge=b).compute_digest() for b in bridges}) == 1


def test_rotation_replaces_evenly_spread_probes_and_covers_the_pool():
    task = Task(np.arange(2000), class_count=2, probe_count=1000, rotation_count=100)
    rounds = np.array([task.select_probes(number) for number in range(1, 31)])
    is_changed = rounds[1:] != rounds[:-1]
    assert (is_changed.sum(axis=1) == 100).all()
    assert is_changed.reshape(-1, 100).sum(axis=1).max() <= 13
    assert all(len(set(probes)) == 1000 for probes in rounds)
    assert len(np.unique(rounds[:11])) == 2000


@pytest.mark.parametrize(
    ("arguments", "message"),
    [
        ((np.arange(3), 2, 4), "probe_count is 4; expected 1 to 3"),
        ((np.arange(3), 2, 2, 3), "rotation_count is 3; expected 0 to 2"),
        ((np.array([object()]), 2, 1), "probe_pool has dtype object"),
        (
            (np.arange(3), 2, 3, 0, (), Bridge(Architecture("model", 10**6, 10, ""))),
            "has 1000000 values; expected at most 999997",
        ),
    ],
)
def test_invalid_task_is_refused(arguments, message):
    with pytest.raises(ValueError, match=message):
        Task(*arguments)
