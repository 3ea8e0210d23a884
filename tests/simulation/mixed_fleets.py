"""Fleets of servers and outbound-only peers, and cuts between them."""

from tallynet.consensus.peer_set import PeerSet
from tallynet.simulation.network import Cut
from tallynet.simulation.scenario import build_member
from tallynet.simulation.server_lists import parse_server_url
from tests.simulation.support import (
    FIXED_RATES,
    start_network,
)


def start_mixed_fleet(server_count, peer_count, **settings):
    members = [build_member(i, accepts_inbound=i < server_count) for i in range(peer_count)]
    return start_network(members, FIXED_RATES, **settings)


def cut_links(simulation, sources, destinations):
    sides = map(PeerSet.from_indices, (sources, destinations))
    simulation.network.cuts.append(Cut(*sides))


def prefer_gateway(simulation, phones, server):
    """Each new process of `phones` tries `server` first."""

    def set_hint(process):
        if process.index in phones:
            phone = process.phone.phone
            urls = [entry.url for entry in phone.state.server_list.servers]
            phone.hints.last_url = next(u for u in urls if parse_server_url(u) == server)

    simulation.hooks.on_start.append(set_hint)
