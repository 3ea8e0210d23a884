"""The cluster versions that this release speaks.

The version of a round is `Settings.cluster_version`. It selects the messages, the placement, the
codecs and the stored formats. A release speaks its own version and the previous one, so its
servers can be replaced one at a time. CONTRIBUTING.md says how to add a version.
"""

from tallynet.errors import OperatorError

FIRST_CLUSTER_VERSION = 7  # peers of an earlier wire version accept no other one
VERSION_8 = 8  # docs/formats.md lists what it changes
OLDEST_VERSION = 7
NEWEST_VERSION = VERSION_8


class ReleaseTooOldError(OperatorError):
    def __init__(self, subject: str, version: int) -> None:
        """`subject` is followed by the word "version", such as "the network has cluster"."""
        super().__init__(
            f"{subject} version {version}; this release of tallynet supports up to version "
            f"{NEWEST_VERSION}. Install a later release"
        )
