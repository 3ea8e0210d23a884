"""The fleets of the check, with the faults and the operator's changes that each one gets."""

from msgspec import Struct

from benchmarks.harness.workload import Link

PROCESS_FAULTS = ("kill", "kill_roles", "crash_loop", "pause", "power_loss", "power_loss_of_all")
LINK_FAULTS = ("partition", "isolate_roles", "one_way_partition", "partial_links", "packet_loss")
DISK_FAULTS = ("wipe", "restore", "rollback")
COMMON_FAULTS = (*PROCESS_FAULTS, *LINK_FAULTS, *DISK_FAULTS, "full_disk", "clock_step", "move")
CELL_FAULTS = (*COMMON_FAULTS, *["break_cell"] * 4)
POWER_FAULTS = ("power_loss", "power_loss_of_all", "power_loss_of_all", "full_disk")

COMMON_CHANGES = (
    "set_settings",
    "set_settings",
    "publish_task",
    "replace_server",
    "rotate_key",
    *["upgrade"] * 2,
)
PHONE_CHANGES = (*COMMON_CHANGES, "import_phones", "issue_ticket", "remove_phone", "publish_list")

SPARE_SERVER_COUNT = 2  # they join during the run
PHONE_ADDRESS_COUNT = 8


class Scenario(Struct, frozen=True, kw_only=True):
    """The peers have consecutive indices: servers, outbound-only peers, running phones, spares."""

    server_count: int
    outbound_only_count: int = 0
    running_phone_count: int = 0  # `tallynet peer run` on an intermittent peer's directory
    phone_count: int = 0  # of `phones.py`; they are imported after the start
    java_phone_count: int = 0  # of `java_phones.py`; they enroll with tickets
    has_voting_servers: bool = True
    holders_per_cell: int = 96
    probe_count: int = 600
    class_count: int = 300
    link_kbps: int = 50_000
    voting_seconds: float = 2.0  # over which the votes of a round are spread
    visit_interval_seconds: float = 1.5  # the mean, of a phone that is awake
    gateway_weight_ratio: float = 1.0  # each gateway gets this share of the previous one's visits
    has_one_core: bool = False  # all peers share it
    faults: tuple[str, ...] = COMMON_FAULTS
    changes: tuple[str, ...] = COMMON_CHANGES

    @property
    def running_phones(self) -> range:
        start = self.server_count + self.outbound_only_count
        return range(start, start + self.running_phone_count)

    @property
    def spare_servers(self) -> range:
        return range(self.running_phones.stop, self.running_phones.stop + SPARE_SERVER_COUNT)

    @property
    def peer_count(self) -> int:
        return self.spare_servers.stop

    @property
    def phone_addresses(self) -> range:
        """The indices of the links that the phones of `phones.py` share."""
        return range(self.peer_count, self.peer_count + PHONE_ADDRESS_COUNT)

    def is_server(self, peer: int) -> bool:
        return peer < self.server_count or peer in self.spare_servers

    def count_tolerated_losses(self, server_count: int) -> int:
        """One cell survives the loss of 30% of its servers. Otherwise, only one disk is certain."""
        return max(1, 3 * server_count // 10) if self.holders_per_cell >= self.peer_count else 1

    def list_links(self) -> list[Link]:
        peers = range(self.peer_count)
        links = [Link(self.link_kbps, 4 * self.link_kbps, 1 + 4 * (peer % 4)) for peer in peers]
        return links + [Link(100_000, 100_000, 5)] * PHONE_ADDRESS_COUNT


_PHONES = {
    "running_phone_count": 2,
    "phone_count": 40,
    "java_phone_count": 2,
    "changes": PHONE_CHANGES,
}
_OVERLOAD = {
    "server_count": 5,
    "has_voting_servers": False,
    "phone_count": 600,
    "class_count": 1_000,
    "visit_interval_seconds": 3,
    "changes": ("set_settings", "publish_task", "import_phones"),
}
_FULL_SIZE = {"probe_count": 50_000, "class_count": 32_000}

SCENARIOS = {
    "peers_one_cell": Scenario(server_count=7, outbound_only_count=3),
    "peers_cells": Scenario(
        server_count=13, outbound_only_count=2, holders_per_cell=3, faults=CELL_FAULTS
    ),
    "peers_long_rounds": Scenario(
        server_count=12, holders_per_cell=4, voting_seconds=25, faults=CELL_FAULTS
    ),
    "peers_full_size": Scenario(server_count=7, link_kbps=5_000, voting_seconds=6, **_FULL_SIZE),
    "peers_power_loss": Scenario(server_count=5, faults=POWER_FAULTS),
    "phones_one_cell": Scenario(server_count=7, has_voting_servers=False, **_PHONES),
    "phones_cells": Scenario(server_count=10, holders_per_cell=3, faults=CELL_FAULTS, **_PHONES),
    "phones_long_rounds": Scenario(
        server_count=9, holders_per_cell=4, visit_interval_seconds=10, faults=CELL_FAULTS, **_PHONES
    ),
    "phones_full_size": Scenario(server_count=7, visit_interval_seconds=4, **_FULL_SIZE, **_PHONES),
    "phones_power_loss": Scenario(server_count=7, faults=POWER_FAULTS, **_PHONES),
    "phones_overload": Scenario(gateway_weight_ratio=0.2, **_OVERLOAD),
    "peers_large": Scenario(
        server_count=90,
        outbound_only_count=20,
        holders_per_cell=24,
        probe_count=2_000,
        voting_seconds=8,
        faults=CELL_FAULTS,
        changes=("set_settings", "publish_task", "replace_server"),
    ),
    "phones_one_core": Scenario(has_one_core=True, **_OVERLOAD),
}
