"""Phones that are offline most of the time."""

from dataclasses import replace

from benchmarks.harness.sleeping.fleet import MIN_IDEAL_ROUND_COUNT, Fleet
from benchmarks.harness.workload import Workload, compute_quorum
from benchmarks.workloads import calm
from benchmarks.workloads.charging import ChargingModel

MIN_ONLINE_INBOUND_COUNT = 3  # fewer cannot keep a majority through one silent departure


def build_sleeping_fleet(
    peer_count: int,
    seed: int,
    day_seconds: float = 600.0,
    days: float = 2.0,
    always_on_percent: float = 10.0,
    inbound_percent: float = 30.0,
    time_zones: int = 4,
    online_percent: float = 30.0,
    visit_percent: float = 90.0,
    straggler_timeout: float = 10.0,
) -> Workload:
    """Devices run only while they charge. It must finish 80% of an ideal server's rounds.

    They charge for `online_percent` of the time, on a daily cycle in their time zone.

    - An always-on device accepts connections and never stops. `inbound_percent` includes these.
    - Another inbound device runs while it charges, for at least 30 s.
    - `visit_percent` of the outbound-only devices make a visit when they start to charge, and every
      4 compressed hours while they do. The others run while they charge.

    Those that are always on, or else all inbound ones, start first. The votes are `keyboard`'s.
    """
    percents = always_on_percent, inbound_percent, online_percent, visit_percent
    if not (min(percents) >= 0 and max(percents) <= 100 and min(day_seconds, days, time_zones) > 0):
        raise ValueError("expected percentages from 0 to 100, and positive days and time_zones")
    keyboard = calm.build_keyboard(peer_count, seed)
    model = ChargingModel(day_seconds, days, *percents[:2], time_zones, *percents[2:])
    devices = model.generate_devices(keyboard.cohorts, seed)
    fleet = Fleet(devices, model.duration_seconds, straggler_timeout)
    _validate_schedule(fleet)
    return replace(
        keyboard,
        round_count=1,  # the least; the schedule decides
        generate_votes=lambda number, *selection: keyboard.generate_votes(
            (number - 1) % keyboard.round_count + 1, *selection
        ),
        fleet=fleet,
        outbound_only=[device.role == "outbound_only" for device in devices],
        intermittent_peers=frozenset(i for i, d in enumerate(devices) if d.role != "always_on"),
        settings={"straggler_timeout_seconds": straggler_timeout},
        inclusive_rounds=(),
    )


def _validate_schedule(fleet: Fleet) -> None:
    """Refuse a schedule on which a pass would prove nothing, or which no design could pass."""
    round_count = len(fleet.compute_ideal_final_times(compute_quorum(len(fleet.devices))))
    if round_count < MIN_IDEAL_ROUND_COUNT:
        raise ValueError(
            f"the ideal server finishes {round_count} rounds on this schedule; expected at least "
            f"{MIN_IDEAL_ROUND_COUNT}. Raise days or day_seconds"
        )
    inbound_devices = [device for device in fleet.devices if device.role != "outbound_only"]
    intervals = [(s.start, s.end) for device in inbound_devices for s in device.sessions]
    online_count = fleet.count_online(intervals)["min"]
    has_always_on = any(device.role == "always_on" for device in inbound_devices)
    if online_count < MIN_ONLINE_INBOUND_COUNT and not has_always_on:
        raise ValueError(
            f"as few as {online_count} inbound devices are online; expected at least "
            f"{MIN_ONLINE_INBOUND_COUNT}. Raise --peers, inbound_percent or online_percent"
        )
