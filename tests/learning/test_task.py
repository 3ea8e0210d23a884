from dataclasses import replace

import numpy as np
import pytest
import scipy.sparse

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
        replace(task, class_names=range(30)),
        replace(task, bridge=Bridge(ARCHITECTURE)),
        replace(task, bridge=Bridge(ARCHITECTURE, period=2)),
        replace(task, bridge=Bridge(Architecture("model", 25, 4, "b"))),
    ]
    assert len({variant.compute_digest() for variant in [task, *variants]}) == len(variants) + 1
    big_endian = replace(task, probe_pool=np.asfortranarray(task.probe_pool, ">i8"))
    assert big_endian.compute_digest() == task.compute_digest()


def test_equal_values_of_other_types_have_one_digest():
    pool = np.arange(6, dtype=np.int64).reshape(3, 2)
    integer_tasks = [
        Task(pool.astype(np.int32), 2, 3, 0, ("ant", "bee")),
        Task(pool, np.int64(2), np.int32(3), np.uint8(0), np.array(["ant", "bee"])),
        Task(pool.tolist(), class_names=["ant", "bee"]),
        Task(pool.astype(np.uint8), class_names=tuple(np.unique(["bee", "ant"]))),
        Task(scipy.sparse.csr_array(pool), class_names=["ant", "bee"]),
    ]
    assert len({task.compute_digest() for task in integer_tasks}) == 1
    assert len({Task(pool.astype(t) / 2, 2).compute_digest() for t in ("f2", "f4", "f8")}) == 1
    assert Task(pool + 2**32, 2).compute_digest() != Task(pool, 2).compute_digest()


def test_digests_of_format_1_still_identify_their_task():
    digests = {
        "i4": "ee69a8c66c8e4df82ccdb25b9a10318b7925df9a69d18d32d011364758c4fd66",
        "i8": "9e1f2f952158e0d9284040e294982bf6d44e6805dc02004f67cdb40d4a72985c",
        "f4": "a22202935b3ff02151053e9c22c35e6b3c531fec325167dc66a780ebbe3cf568",
        "f8": "470d9593ac1bb41a41b5ae94c0fd4e6e0a72b0cf829fba3e9b4bd08ea70d8d5c",
    }
    for dtype, digest in digests.items():
        task = Task(np.arange(6, dtype=dtype), 2, 6)
        assert task.has_digest(digest)
        assert (task.compute_digest() == digest) == (dtype in ("i4", "f8"))
        assert not replace(task, class_count=3).has_digest(digest)


def test_only_names_that_are_the_class_indices_match_a_task_without_names():
    digest = Task(np.arange(5), class_count=3).compute_digest()
    assert Task(np.arange(5), class_names=range(3)).has_digest(digest)
    assert not Task(np.arange(5), class_names=[0, 2, 1]).has_digest(digest)
    assert not Task(np.arange(6), class_names=range(3)).has_digest(digest)


def test_bridge_adds_averaged_probes_and_the_classes_of_its_values():
    task = Task(np.arange(5), class_count=2, probe_count=5, bridge=Bridge(ARCHITECTURE))
    assert task.format_init_options().startswith("--probes 17 --classes 255 --averaged-probes 12 ")


def test_equal_value_limits_give_equal_digests():
    bridges = (Bridge(ARCHITECTURE, value_limit=limit) for limit in (2, 2.0))
    bridges = (*bridges, Bridge(ARCHITECTURE, np.int64(1), value_limit=np.float32(2)))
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
        ((np.array([object()]), 2, 1), r"probe_pool\[0\] is <object"),
        ((np.ma.masked_equal([1, 2], 2), 2), "probe_pool has masked values"),
        (([[1], [1, 2]], 2), "probe_pool cannot be converted"),
        ((np.arange(3),), "class_names is empty"),
        ((np.arange(3), 2.0), "class_count has type float"),
        ((np.arange(3), 1), "class_count is 1; expected 2 to"),
        ((np.arange(3), 3, 3, 0, ["a", "b"]), "class_names has 2 names; class_count is 3"),
        ((np.arange(3), 2, 3, 0, [7, "7"]), "class_names repeats '7'"),
        ((np.arange(3), 2, 3, 0, {"a", "b"}), "class_names has type set"),
        ((np.arange(3), 2, 3, 0, "ab"), "class_names has type str"),
        ((np.arange(3), 2, 3, 0, ["a", np.nan]), r"class_names\[1\] is nan"),
        (
            (np.arange(3), 2, 3, 0, (), Bridge(Architecture("model", 10**6, 10, ""))),
            "has 1000000 values; expected at most 999997",
        ),
    ],
)
def test_invalid_task_is_refused(arguments, message):
    with pytest.raises(ValueError, match=message):
        Task(*arguments)
