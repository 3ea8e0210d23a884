"""The limit on the open file descriptors of this process."""

import resource

from tallynet.errors import OperatorError


def raise_descriptor_limit(descriptor_count: int) -> None:
    """Raise the soft limit to `descriptor_count`, or to the hard limit if that is lower."""
    soft_limit, hard_limit = resource.getrlimit(resource.RLIMIT_NOFILE)
    if 0 <= soft_limit < descriptor_count:
        limit = hard_limit if 0 <= hard_limit < descriptor_count else descriptor_count
        resource.setrlimit(resource.RLIMIT_NOFILE, (limit, hard_limit))


def require_descriptors(descriptor_count: int, subject: str) -> None:
    """Raise `OperatorError` if the hard limit is below what `subject` needs."""
    _, hard_limit = resource.getrlimit(resource.RLIMIT_NOFILE)
    if 0 <= hard_limit < descriptor_count:
        raise OperatorError(
            f"too few file descriptors: {subject} needs {descriptor_count}, "
            f"and the hard limit (`ulimit -Hn`) is {hard_limit}"
        )
