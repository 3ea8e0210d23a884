"""Translates the classes in an estimator's parameters to the numbers that it is fitted to."""

from collections.abc import Sequence
from typing import Any

import numpy as np
from sklearn.base import clone
from sklearn.ensemble import BaggingClassifier, StackingClassifier, VotingClassifier

from tallynet.learning.arrays import convert_names
from tallynet.learning.task import Task

_SEARCH_SPACE_NAMES = ("param_grid", "param_distributions")
# These fit their members to the rank of each class among those that have a row.
_RANKING_TYPES = (BaggingClassifier, StackingClassifier, VotingClassifier)


def encode_class_parameters(
    estimator: Any, task: Task, present: Sequence[int], is_ranked: bool = False
) -> Any:
    """Return a clone for a fit to the class indices `present`, which ascend.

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
        if hasattr(candidate, "get_params"):
            is_member = is_ranked or _has_ranking_owner(root, target)
            return encode_class_parameters(candidate, task, present, is_member)
        return _encode_parameter(root, target, candidate, task, present, is_ranked)

    if name in _SEARCH_SPACE_NAMES and isinstance(value, list):
        return [_encode_parameter(root, path, space, task, present, is_ranked) for space in value]
    if name in _SEARCH_SPACE_NAMES and isinstance(value, dict):
        # Any other value is a distribution, or an array of numbers.
        lists = {key: items for key, items in value.items() if isinstance(items, list | tuple)}
        return value | {key: [encode_candidate(key, item) for item in lists[key]] for key in lists}
    numbers = range(len(present)) if is_ranked or _has_ranking_owner(root, path) else present
    return _encode_value(name, value, task, dict(zip(present, numbers, strict=True)))


def _has_ranking_owner(root: Any, path: str) -> bool:
    owners = (value for key, value in root.get_params().items() if path.startswith(f"{key}__"))
    return any(isinstance(owner, _RANKING_TYPES) for owner in (root, *owners))


def _encode_value(name: str, value: Any, task: Task, numbers: dict[int, int]) -> Any:
    """`numbers` has the estimator's number for each class index that has a row."""
    if name == "class_weight" and isinstance(value, dict):
        weights = zip(_encode_classes(list(value), task), value.values(), strict=True)
        return {numbers[index]: weight for index, weight in weights if index in numbers}
    is_class = isinstance(value, str | int | np.integer) and value != "most_frequent"
    if name in ("constant", "outlier_label", "pos_label") and is_class:
        (index,) = _encode_classes([value], task)
        return numbers.get(index, index)
    is_prior = name in ("priors", "class_prior") and np.shape(value) == (task.class_count,)
    if is_prior and len(numbers) < task.class_count:
        priors = np.asarray(value)[list(numbers)]
        return priors / priors.sum()
    return value


def _encode_classes(values: list[Any], task: Task) -> list[Any]:
    """Integers that are not all class names stay indices; -1 abstains."""
    are_names = set(convert_names("class parameter", values)) <= set(task.class_names)
    are_indices = all(value in range(-1, task.class_count) for value in values)
    return values if are_indices and not are_names else task.encode_targets(values).tolist()
