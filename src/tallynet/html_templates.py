"""Loads the Jinja templates of the dashboard and of the demo's report."""

from collections.abc import Callable, Mapping
from typing import Any

import jinja2

from tallynet.formatting import format_count, format_duration


def load_template(
    package_name: str, file_name: str, filters: Mapping[str, Callable[[Any], str]]
) -> jinja2.Template:
    """The template escapes every value, and raises an error for an undefined one."""
    environment = jinja2.Environment(
        loader=jinja2.PackageLoader(package_name), autoescape=True, undefined=jinja2.StrictUndefined
    )
    environment.filters |= {"counted": format_count, "duration": format_duration, **filters}
    return environment.get_template(file_name)
