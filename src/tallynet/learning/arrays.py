"""Conversion of a user's features and class names, without a change of any value."""

import math
from typing import Any

import numpy as np

from tallynet.learning.learner import Array

MAXIMUM_DENSE_BYTES = 2**29


def convert_array(name: str, values: Any) -> Array:
    """Accept what NumPy converts, such as a list, a DataFrame or a tensor, and sparse matrices."""
    if np.ma.isMaskedArray(values) and np.ma.is_masked(values):
        raise ValueError(f"{name} has masked values; fill them or remove their rows")
    if hasattr(values, "toarray"):
        if (byte_count := math.prod(values.shape) * values.dtype.itemsize) > MAXIMUM_DENSE_BYTES:
            raise ValueError(
                f"{name} is sparse, and has {byte_count} bytes as a dense array; expected at most "
                f"{MAXIMUM_DENSE_BYTES}, so reduce its columns, for example with TruncatedSVD"
            )
        values = values.toarray()
    try:
        array = np.asarray(values)
    except (TypeError, ValueError, RuntimeError) as error:
        raise ValueError(f"{name} cannot be converted to a NumPy array: {error}") from error
    if array.ndim == 0:
        raise ValueError(f"{name} has type {type(values).__name__}; expected an ordered sequence")
    return array


def convert_features(name: str, values: Any) -> Array:
    """Return a numeric array with one row per example."""
    array = convert_array(name, values)
    if array.dtype == object:  # a DataFrame whose columns have several types
        for position, value in np.ndenumerate(array):
            if not isinstance(value, int | float | np.number | np.bool_):
                raise ValueError(f"{name}{list(position)} is {value!r}; expected a number")
        array = np.array(array.tolist()).reshape(array.shape)
    if array.dtype.kind not in "biuf":
        raise ValueError(f"{name} has dtype {array.dtype}; expected numbers")
    return array


def get_column_names(values: Any) -> tuple[str, ...]:
    """Return the column names of a DataFrame, or no names if they are only the positions."""
    names = tuple(getattr(values, "columns", ()))
    return () if names == tuple(range(len(names))) else tuple(map(str, names))


def convert_column(name: str, values: Any) -> Array:
    """Return a one-dimensional array. A table must have one column."""
    array = convert_array(name, values)
    if array.size != len(array):
        raise ValueError(f"{name} has shape {array.shape}; expected one value per row")
    return array.ravel()


def convert_names(name: str, values: Any) -> tuple[str, ...]:
    """Return class names as strings. 7, 7.0 and "7" are one name."""
    if isinstance(values, list | tuple):
        values = np.array(values, object)  # NumPy's strings would turn a NaN into "nan"
    names = convert_column(name, values).tolist()
    for index, value in enumerate(names):
        if isinstance(value, float | np.floating) and value.is_integer():
            names[index] = int(value)
        elif not isinstance(value, str | int | np.integer | np.bool_):
            raise ValueError(f"{name}[{index}] is {value!r}; expected a string or an integer")
    return tuple(map(str, names))
