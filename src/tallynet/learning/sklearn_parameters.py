"""Translates the class names in an estimator's parameters to the indices that it is fitted to."""

from typing import Any

import numpy as np
from sklearn.base import clone

from tallynet.learning.arrays import convert_names
from tallynet.learning.task import Task

_SEARCH_SPACE_NAMES = ("param_grid", "param_distributions")


def encode_class_parameters(estimator: Any, task: Task) -> Any:
    """Return a clone. Nested estimators and the candidates of a search are translated too."""
    estimator = clone(estimator)
    for name, value in estimator.get_params().items():
        if (encoded := _encode_parameter(name.rpartition("__")[2], value, task)) is not value:
            estimator.set_params(**{name: encoded})
    return estimator


def _encode_parameter(name: str, value: Any, task: Task) -> Any:
    if name == "class_weight" and isinstance(value, dict):
        return dict(zip(_encode_classes(list(value), task), value.values(), strict=True))
    is_class = isinstance(value, str | int | np.integer) and value != "most_frequent"
    if name in ("constant", "outlier_label") and is_class:
        return _encode_classes([value], task)[0]
    if name in _SEARCH_SPACE_NAMES and isinstance(value, list):
        return [_encode_parameter(name, space, task) for space in value]
    if name in _SEARCH_SPACE_NAMES and isinstance(value, dict):
        return {key: _encode_candidates(key, values, task) for key, values in value.items()}
    return value


def _encode_candidates(key: str, values: Any, task: Task) -> Any:
    if not isinstance(values, list | tuple):  # a distribution, or an array of numbers
        return values
    return [
        encode_class_parameters(value, task)
        if hasattr(value, "get_params")
        else _encode_parameter(key.rpartition("__")[2], value, task)
        for value in values
    ]


def _encode_classes(values: list[Any], task: Task) -> list[Any]:
    """Integers that are not all class names stay indices; -1 abstains."""
    are_names = set(convert_names("class parameter", values)) <= set(task.class_names)
    are_indices = all(value in range(-1, task.class_count) for value in values)
    return values if are_indices and not are_names else task.encode_targets(values).tolist()
