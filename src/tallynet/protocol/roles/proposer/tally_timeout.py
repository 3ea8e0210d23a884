"""How long the tally of an attempt may take."""

from tallynet.protocol.chain.history import History
from tallynet.protocol.environment.timing import Timing
from tallynet.protocol.records.decision import Abort, AbortCause

# Reported progress postpones the abort by at most this many timeouts: it could be a loop.
MAX_EXTENSION_COUNT = 11


def describe_tally_timeout(seconds: float) -> str:
    return f"the tally has not finished {seconds:g} s after the last Close"


def compute_tally_timeout(timing: Timing, history: History) -> float:
    """It doubles whenever it has aborted an attempt of the round: the links may just be slow."""
    heights = history.list_abort_heights(history.epoch.round_number)
    outcomes = (history.get_decision(height).outcome for height in heights)
    abort_count = sum(
        isinstance(outcome, Abort) and outcome.cause is AbortCause.TALLY_TIMEOUT
        for outcome in outcomes
    )
    return timing.tally_timeout_seconds * (1 << abort_count)
