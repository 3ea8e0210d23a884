"""Draws the scenario of a fleet, and the submit times and faults of each round."""

from collections.abc import Collection, Sequence
from math import log
from random import Random
from typing import NamedTuple

import numpy as np
from msgspec.structs import replace

from tallynet.protocol.genesis import Genesis
from tallynet.protocol.versions import NEWEST_VERSION
from tallynet.simulation.link import MOBILE_LINKS, LinkClass
from tallynet.simulation.scenario import Scenario, build_member
from tallynet.simulation.sizing.model import Action, FleetModel

# With these, about 3% of the lognormal submit times are cut to the end of the voting.
MEDIAN_SUBMIT_FRACTION = 0.32
SUBMIT_SIGMA = 0.6
GROUP_COUNT = 7  # of each kind of dropout; the peers of a group fail together
# Fractions of the voting time: restarts and early dropouts begin before the first two, and the
# peers of a late dropout have submitted before the third.
RESTART_FRACTION, EARLY_DROPOUT_FRACTION, EARLY_SUBMIT_FRACTION = 0.4, 0.6, 0.68
RESTART_DOWNTIME_SECONDS = (2.0, 5.0)
LATE_DROPOUT_OFFSET_SECONDS = (-1.5, 2.0)  # from the last submit
RETURN_OFFSET_SECONDS = 12.0  # from the last submit to the end of all dropouts


class Outage(NamedTuple):
    action: Action
    peers: Sequence[int]
    duration_seconds: float
    offset_seconds: float = 0.0  # from the trigger
    acknowledged_percent: int = 0  # the trigger; 0 is the round's start


def assign_links(classes: Sequence[LinkClass], peer_count: int, random: Random) -> list[LinkClass]:
    """Return each peer's link, with the classes in proportion to their weights."""
    bounds = np.cumsum([link.weight for link in classes])
    quantiles = (np.arange(peer_count) + 0.5) / peer_count
    links = [classes[index] for index in bounds.searchsorted(quantiles * bounds[-1])]
    random.shuffle(links)
    return links


def build_scenario(model: FleetModel, random: Random) -> Scenario:
    count = model.peer_count
    hinted_links = links = assign_links(model.links, count, random)
    outbound_only = set(random.sample(range(count), int(count * model.outbound_only_percent / 100)))
    if model.hints in ("wrong", "mobile"):
        hinted_links = assign_links(
            model.links if model.hints == "wrong" else MOBILE_LINKS, count, random
        )
    members = tuple(
        build_member(i, link.uplink_kbps * (model.hints != "none"), "", i not in outbound_only)
        for i, link in enumerate(hinted_links)
    )
    return Scenario(
        seed=random.getrandbits(128 * count) % 2**64,
        genesis=Genesis(replace(model.settings, cluster_version=NEWEST_VERSION), b"", members),
        links=tuple(links),
        packet_loss_rate=model.packet_loss_percent / 100,
        max_latency_seconds=0,
        min_sync_seconds=model.sync_seconds,
        max_sync_seconds=model.sync_seconds,
        cpu_scale=model.cpu_scale,
        machines=model.machines,
        is_encoded=False,
    )


def draw_submit_times(model: FleetModel, voters: Sequence[int], random: Random) -> dict[int, float]:
    """Return the seconds from the round's start, by voter. The latest is `voting_seconds`."""
    if model.submit_distribution == "uniform":
        fractions = [random.random() for _ in voters]
    else:
        mean = log(MEDIAN_SUBMIT_FRACTION)
        fractions = [min(1.0, random.lognormvariate(mean, SUBMIT_SIGMA)) for _ in voters]
    fractions[fractions.index(max(fractions))] = 1.0
    return {peer: f * model.voting_seconds for peer, f in zip(voters, fractions, strict=True)}


def draw_outages(
    model: FleetModel,
    round_number: int,
    submit_times: dict[int, float],
    affected: Collection[int],
    random: Random,
) -> list[Outage]:
    """Return those of one round. Only mass faults can include the `affected` peers."""
    eligible, end = set(submit_times).difference(affected), model.voting_seconds

    def draw_groups(candidates: Collection[int], percent: float) -> list[list[int]]:
        count = max(1, round(model.peer_count * percent / 100)) if percent else 0
        peers = random.sample(sorted(candidates), min(count, len(candidates)))
        eligible.difference_update(peers)
        return [peers[start::GROUP_COUNT] for start in range(min(GROUP_COUNT, len(peers)))]

    def build_dropout(peers: list[int], offset: float) -> Outage:
        return Outage("partition", peers, end + RETURN_OFFSET_SECONDS - offset, offset)

    early_voters = [peer for peer in eligible if submit_times[peer] <= EARLY_SUBMIT_FRACTION * end]
    outages = [
        build_dropout(group, max(0.0, end + random.uniform(*LATE_DROPOUT_OFFSET_SECONDS)))
        for group in draw_groups(early_voters, model.late_dropout_percent)
    ]
    for group in draw_groups(eligible, model.early_dropout_percent):
        outages.append(build_dropout(group, random.uniform(0, EARLY_DROPOUT_FRACTION * end)))
    for group in draw_groups(eligible, model.restart_percent):
        downtime = random.uniform(*RESTART_DOWNTIME_SECONDS)
        outages.append(Outage("kill", group, downtime, random.uniform(0, RESTART_FRACTION * end)))
    for number, action, percent, acknowledged_percent, duration in model.mass_faults:
        if number == round_number:
            count = min(int(model.peer_count * percent / 100), len(submit_times))
            peers = random.sample(sorted(submit_times), count)
            outages.append(Outage(action, peers, duration, 0.0, acknowledged_percent))
    return outages
