"""The seeds that are cheap enough for every test run."""

from tallynet.simulation.scenario import (
    generate_scenario,
)


def is_affordable(seed, generate=generate_scenario):
    """The cost of a seed grows with its peers and votes. `tallynet simulate` runs all of them."""
    scenario = generate(seed)
    peer_count, probe_count = len(scenario.genesis.members), scenario.genesis.settings.probe_count
    if seed < 100:
        return peer_count <= 20
    return 3 <= peer_count <= 5 and probe_count <= 300 and not scenario.is_maintenance


SEEDS = list(filter(is_affordable, range(300)))
