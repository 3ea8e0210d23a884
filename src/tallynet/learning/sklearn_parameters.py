"""Translates the classes in an estimator's parameters to the numbers that it is fitted to."""

import re
from collections.abc import Sequence
from typing import Any

import numpy as np
from sklearn.base import clone
from sklearn.ensemble import BaggingClassifier, StackingClassifier, VotingClassifier
from sklearn.multiclass import OneVsOneClassifier, OneVsRestClassifier, OutputCodeClassifier

from tallynet.learning.arrays import convert_names
from tallynet.learning.learner import Array
from tallynet.learning.task import Task

_SEARCH_SPACE_NAMES = ("param_grid", "param_distributions")
# These fit their members to the rank of each class among those that have a row.
_RANKING_TYPES = (BaggingClassifier, StackingClassifier, VotingClassifier)
# These fit their members to 0 and 1, which are not classes of the task.
_BINARIZING_TYPES = (OneVsOneClassifier, OneVsRestClassifier, OutputCodeClassifier)


def sort_classes(task: Task) -> Array:
    """Return the class indices in the order of their names. A position in it is a class's number.

    That order gives a model its positive class, and decides its ties.
    """
    names = task.class_names
    are_integers = all(re.fullmatch("-?[0-9]+", name) for name in names)
    keys: Sequence[Any] = [*map(int, names)] if are_integers else names
    return np.array(sorted(range(len(keys)), key=keys.__getitem__))


def check_frozen_classifiers(estimator: Any, task: Task) -> None:
    """A classifier that `clone` leaves fitted keeps its own numbers."""
    root = clone(estimator)
    members = [value for value in root.get_params().values() if not hasattr(value, "transform")]
    are_numbers = set(task.class_names) == set(map(str, range(task.class_count)))
    if not are_numbers and any(hasattr(item, "classes_") for item in (root, *members)):
        raise ValueError(
            f"{type(estimator).__name__} has a frozen classifier, which cannot be fitted to the "
            f"task's classes; expected an unfitted one, or the class_names 0 to "
            f"{task.class_count - 1}"
        )


def encode_class_parameters(
    estimator: Any, task: Task, present: Sequence[int], is_ranked: bool = False
) -> Any:
    """Return a clone for a fit to the class indices `present`, in the order of `sort_classes`.

    Nested estimators and the candidates of a search are translated too.
    """
    estimator = clone(estimator)
    for path, value in estimator.get_params().items():
        encoded = _encode_parameter(estimator, path, value, task, present, is_ranked)
        if encoded is not value:
            estimator.set_params(**{path: encoded})
    return estimator


def _encode_parameter(
    root: Any, path: str, value: Any, task: Task, present: Sequence[int], is_ranked: bool
) -> Any:
    name = path.rpartition("__")[2]

    def encode_candidate(key: str, candidate: Any) -> Any:
        target = f"{path.removesuffix(name)}estimator__{key}"
        if hasattr(candidate, "get_params") and not _has_owner(root, target, _BINARIZING_TYPES):
            is_member = is_ranked or _has_owner(root, target, _RANKING_TYPES)
            return encode_class_parameters(candidate, task, present, is_member)
        return _encode_parameter(root, target, candidate, task, present, is_ranked)

    if _has_owner(root, path, _BINARIZING_TYPES):
        return value
    if name in _SEARCH_SPACE_NAMES and isinstance(value, list):
        return [_encode_parameter(root, path, space, task, present, is_ranked) for space in value]
    if name in _SEARCH_SPACE_NAMES and isinstance(value, dict):
        # Any other value is a distribution, or an array of numbers.
        lists = {key: items for key, items in value.items() if isinstance(items, list | tuple)}
        return value | {key: [encode_candidate(key, item) for item in lists[key]] for key in lists}
    is_ranked = is_ranked or _has_owner(root, path, _RANKING_TYPES)
    return _encode_value(name, value, task, present, is_ranked)


def _has_owner(root: Any, path: str, types: tuple[type, ...]) -> bool:
    owners = (value for key, value in root.get_params().items() if path.startswith(f"{key}__"))
    return any(isinstance(owner, types) for owner in (root, *owners))


def _encode_value(
    name: str, value: Any, task: Task, present: Sequence[int], is_ranked: bool
) -> Any:
    if name == "class_weight" and isinstance(value, dict):
        numbers = _encode_classes(list(value), task, present, is_ranked)
        weights = zip(numbers, value.values(), strict=True)
        return {number: weight for (number, has_row), weight in weights if has_row}
    is_class = isinstance(value, str | int | np.integer) and value != "most_frequent"
    if name in ("constant", "outlier_label", "pos_label") and is_class:
        return _encode_classes([value], task, present, is_ranked)[0][0]
    if name in ("priors", "class_prior") and np.shape(value) == (task.class_count,):
        priors = np.asarray(value)[list(present)]
        return priors / priors.sum() if len(present) < task.class_count else priors
    return value


def _encode_classes(
    values: list[Any], task: Task, present: Sequence[int], is_ranked: bool
) -> list[tuple[int, bool]]:
    """Return the number of each class, and whether it has a row.

    Integers that are not all class names are indices, or ranks if `is_ranked`; -1 abstains.
    """
    order = sort_classes(task).tolist()
    are_names = set(convert_names("class parameter", values)) <= set(task.class_names)
    if are_names or not all(value in range(-1, task.class_count) for value in values):
        values = task.encode_targets(values).tolist()
    elif is_ranked:
        values = [order[value] if value >= 0 else value for value in values]
    numbers = {index: number for number, index in enumerate(order)}
    ranks = {index: rank for rank, index in enumerate(present)}
    numbers |= ranks if is_ranked else {}
    return [(numbers.get(index, index), index in ranks) for index in values]
