"""Translates the classes in an estimator's parameters to the numbers that it is fitted to."""

import copy
import inspect
import re
from collections.abc import Sequence
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import ArrayLike
from sklearn.base import clone
from sklearn.ensemble import (
    BaggingClassifier,
    HistGradientBoostingClassifier,
    StackingClassifier,
    VotingClassifier,
)
from sklearn.linear_model import LogisticRegressionCV, RidgeClassifierCV
from sklearn.metrics import get_scorer, get_scorer_names
from sklearn.multiclass import OneVsOneClassifier, OneVsRestClassifier, OutputCodeClassifier

from tallynet.learning.arrays import convert_names
from tallynet.learning.task import Task

_SEARCH_SPACE_NAMES = ("param_grid", "param_distributions")
_CANDIDATE_LIST_TYPES = (list, tuple, np.ndarray)
# Their members and their own parameters see the rank of each class among those that have a row.
_RANKING_TYPES = (
    BaggingClassifier,
    HistGradientBoostingClassifier,
    StackingClassifier,
    VotingClassifier,
)
# These fit their members to 0 and 1, which are not classes of the task.
_BINARIZING_TYPES = (OneVsOneClassifier, OneVsRestClassifier, OutputCodeClassifier)


class ClassNumbering(NamedTuple):
    task: Task
    order: Sequence[int]  # the class index of each number
    present: Sequence[int]  # those of `order` that have a row

    def has_numbers_as_names(self) -> bool:
        names = [self.task.class_names[index] for index in self.order]
        return names == [*map(str, range(len(names)))]


def sort_classes(task: Task, targets: ArrayLike) -> list[int]:
    """Return the class indices in the order of their names, as the type of `targets` sorts them.

    That order gives a model its positive class, and decides its ties.
    """
    names = task.class_names
    has_strings = any(isinstance(item, str) for item in np.asarray(targets).ravel()[:1])
    are_integers = not has_strings and all(re.fullmatch("-?[0-9]+", name) for name in names)
    keys: Sequence[Any] = [*map(int, names)] if are_integers else names
    return sorted(range(len(keys)), key=keys.__getitem__)


def encode_class_parameters(
    estimator: Any, numbering: ClassNumbering, is_ranked: bool = False
) -> Any:
    """Return a clone. Nested estimators and the candidates of a search are translated too."""
    estimator = clone(estimator)
    _check_frozen_classifiers(estimator, numbering)
    for path, value in estimator.get_params().items():
        encoded = _encode_parameter(estimator, path, value, numbering, is_ranked)
        if encoded is not value:
            estimator.set_params(**{path: encoded})
    return estimator


def _check_frozen_classifiers(root: Any, numbering: ClassNumbering) -> None:
    """A classifier that `clone` leaves fitted keeps its own numbers."""
    members = [value for value in root.get_params().values() if not hasattr(value, "transform")]
    is_frozen = any(hasattr(item, "classes_") for item in (root, *members))
    if is_frozen and not numbering.has_numbers_as_names():
        raise ValueError(
            f"{type(root).__name__} has a frozen classifier, which cannot be fitted to the "
            f"task's classes; expected an unfitted one, or the class_names 0 to "
            f"{len(numbering.order) - 1}"
        )


def _encode_parameter(
    root: Any, path: str, value: Any, numbering: ClassNumbering, is_ranked: bool
) -> Any:
    name = path.rpartition("__")[2]

    def encode_candidate(key: str, candidate: Any) -> Any:
        target = f"{path.removesuffix(name)}estimator__{key}"
        if hasattr(candidate, "get_params") and not _has_owner(root, target, _BINARIZING_TYPES):
            is_member = is_ranked or _has_owner(root, target, _RANKING_TYPES)
            return encode_class_parameters(candidate, numbering, is_member)
        return _encode_parameter(root, target, candidate, numbering, is_ranked)

    if _has_owner(root, path, _BINARIZING_TYPES):
        return value
    if name == "scoring" and _selects_scored_classes(root, path, value):
        return value
    if name in _SEARCH_SPACE_NAMES and isinstance(value, list):
        return [_encode_parameter(root, path, space, numbering, is_ranked) for space in value]
    if name in _SEARCH_SPACE_NAMES and isinstance(value, dict):
        # Any other value is a distribution.
        lists = {k: items for k, items in value.items() if isinstance(items, _CANDIDATE_LIST_TYPES)}
        return value | {key: [encode_candidate(key, item) for item in lists[key]] for key in lists}
    is_ranked = is_ranked or _has_owner(root, path, _RANKING_TYPES)
    return _encode_value(name, value, numbering, is_ranked)


def _has_owner(root: Any, path: str, types: tuple[type, ...]) -> bool:
    owners = (value for key, value in root.get_params().items() if path.startswith(f"{key}__"))
    return any(isinstance(owner, types) for owner in (root, *owners))


def _selects_scored_classes(root: Any, path: str, scoring: Any) -> bool:
    """Return whether the estimator overrides the classes of its `scoring`, or renumbers them."""
    if _has_owner(root, path, (LogisticRegressionCV,)) and (scorer := _find_scorer(scoring)):
        return "labels" in inspect.signature(scorer._score_func).parameters
    return _has_owner(root, path, (RidgeClassifierCV,))


def _find_scorer(scoring: Any) -> Any:
    """Return None unless `scoring` is, or names, a result of `make_scorer`."""
    scorer = get_scorer(scoring) if scoring in get_scorer_names() else scoring
    return scorer if hasattr(scorer, "_score_func") else None


def _encode_value(name: str, value: Any, numbering: ClassNumbering, is_ranked: bool) -> Any:
    task, _, present = numbering
    if name == "class_weight" and isinstance(value, dict):
        numbers = _encode_classes(list(value), numbering, is_ranked)
        weights = zip(numbers, value.values(), strict=True)
        return {number: weight for (number, has_row), weight in weights if has_row}
    if name == "outlier_label" and isinstance(value, list):
        return [_encode_value(name, item, numbering, is_ranked) for item in value]
    is_class = np.isscalar(value) and value != "most_frequent"
    if name in ("constant", "outlier_label", "pos_label") and is_class:
        return _encode_classes([value], numbering, is_ranked)[0][0]
    if name in ("priors", "class_prior") and np.shape(value) == (task.class_count,):
        priors = np.asarray(value)[list(present)]
        return priors / priors.sum() if len(present) < task.class_count else priors
    if name == "scoring" and not is_ranked:  # a ranking ensemble gives its scorers no names either
        return _encode_scoring(value, numbering)
    return value


def _encode_scoring(scoring: Any, numbering: ClassNumbering) -> Any:
    """`make_scorer` has no public access to a scorer's metric and arguments."""
    if isinstance(scoring, list | tuple | set):
        scoring = {name: name for name in scoring}
    if isinstance(scoring, dict):
        return {name: _encode_scoring(item, numbering) for name, item in scoring.items()}
    if (scorer := _find_scorer(scoring)) is None:
        _check_scoring_function(scoring, numbering)
        return scoring
    scorer, arguments = copy.copy(scorer), dict(scorer._kwargs)
    parameter = inspect.signature(scorer._score_func).parameters.get("pos_label")
    names = [numbering.task.class_names[index] for index in numbering.present]
    if parameter and parameter.default == 1 and len(names) == 2 and "1" in names:
        arguments.setdefault("pos_label", 1)
    if "pos_label" in arguments:
        arguments["pos_label"] = _encode_value(
            "pos_label", arguments["pos_label"], numbering, False
        )
    if arguments.get("labels") is not None:
        classes = _encode_classes(list(arguments["labels"]), numbering, False)
        arguments["labels"] = [number for number, _ in classes]
    if "pos_label" not in arguments and arguments.get("labels") is None:
        _check_scoring_function(scorer._score_func, numbering)
    scorer._kwargs = arguments
    return scorer if arguments else scoring


def _check_scoring_function(function: Any, numbering: ClassNumbering) -> None:
    """A function of the user's own may name a class in its code, where nothing translates it."""
    is_metric = str(getattr(function, "__module__", "")).startswith("sklearn.")
    if callable(function) and not is_metric and not numbering.has_numbers_as_names():
        raise ValueError(
            f"the scoring function {getattr(function, '__name__', function)} would get class "
            "numbers in place of the class_names; expected a scikit-learn metric, a make_scorer "
            f"with pos_label or labels, or the class_names 0 to {len(numbering.order) - 1}"
        )


def _encode_classes(
    values: list[Any], numbering: ClassNumbering, is_ranked: bool
) -> list[tuple[int, bool]]:
    """Return the number of each class, and whether it has a row.

    Integers are ranks if `is_ranked`, and else indices unless all are class names; -1 abstains.
    """
    task, order, present = numbering
    if set(task.class_names) == {"False", "True"}:  # scikit-learn finds True under the key 1
        values = [bool(value) if value in (0, 1) else value for value in values]
    are_names = set(convert_names("class parameter", values)) <= set(task.class_names)
    are_indices = all(value in range(-1, task.class_count) for value in values)
    if are_indices and is_ranked:
        values = [order[value] if value >= 0 else value for value in values]
    elif are_names or not are_indices:
        values = task.encode_targets(values).tolist()
    numbers = {index: number for number, index in enumerate(order)}
    ranks = {index: rank for rank, index in enumerate(present)}
    numbers |= ranks if is_ranked else {}
    return [(numbers.get(index, index), index in ranks) for index in values]
