"""At cluster version 7, a report keeps the meaning that a proposer of release 0.3.0 gives it."""

import itertools

import pytest

from tallynet.protocol.roles.proposer.supervisor import Supervisor
from tallynet.simulation.scenario import build_member
from tests.simulation.support import list_running_peers, run_round, start_network


@pytest.mark.parametrize("stopped", list(itertools.combinations(range(5), 3)), ids=str)
def test_leader_of_a_blocked_cell_reports_that_the_round_is_voting(stopped, monkeypatch):
    """upgrade-31. That proposer stays idle, and so never aborts, until a report `is_voting`."""
    members = [build_member(index, accepts_inbound=index < 5) for index in range(12)]
    simulation = start_network(members, cluster_version=7)
    run_round(simulation, range(12))
    simulation.scheduler.advance_time(60)
    simulation.stop_peers(stopped)
    reports, handle_report = [], Supervisor.handle_report

    def record_report(supervisor, report):
        reports.append(report)
        handle_report(supervisor, report)

    monkeypatch.setattr(Supervisor, "handle_report", record_report)

    run_round(simulation, list_running_peers(simulation))

    assert any(report.blocked_cells for report in reports)
    assert all(report.is_voting for report in reports)
