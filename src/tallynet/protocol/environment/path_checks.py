"""Finds a path that drops only full-sized packets, as a path MTU black hole does.

Handshakes and pings pass such a path, so each redial would clear a suspicion. A *check* is a padded
ping, whose pong is padded too. It has no timeout, since it can wait behind data on a slow link. On
such a path it stalls the connection, which causes a suspicion that only its pong can clear.

A path to or from a phone is checked only after its connections have failed repeatedly, and each
check is repeated with backoff: padding after a phone's timeouts, or in each ping, would keep an
overloaded server overloaded.
"""

from tallynet.protocol.environment.health import PathCheck, PeerHealth
from tallynet.protocol.environment.timing import Timing

PADDING = bytes(1_500)  # exceeds the payload of one Ethernet packet


def start_path_check(health: PeerHealth, timing: Timing, now: float) -> bool:
    """Return whether to send a padded ping, which is not due soon after another one."""
    if is_due := now >= health.path_check.time + timing.reminder_interval_seconds:
        health.path_check = PathCheck(now, timing.retry_delay_seconds, is_unanswered=True)
    return is_due


def repeat_path_check(health: PeerHealth, timing: Timing, now: float) -> bool:
    """Return whether to send the unanswered padded ping again."""
    time, delay, _ = health.path_check
    if is_due := now >= time + delay:
        delay = min(2 * delay, timing.reminder_interval_seconds)
        health.path_check = PathCheck(now, delay, is_unanswered=True)
    return is_due
