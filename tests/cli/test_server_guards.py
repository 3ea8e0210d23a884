"""No ordinary command leaves a network without its servers."""

from tallynet.cluster.manifest import load_cluster
from tests.cluster.support import (
    HANG_TIMEOUT_SECONDS,
    create_clients,
    run_command,
    submit_votes,
    wait_until,
)


def test_init_needs_a_flag_for_several_peers_with_one_server(tmp_path):
    roster_path = tmp_path / "roster.csv"
    rows = ["host,port,api_port,outbound_only", "127.0.0.1,7000,8000,0", "127.0.0.1,7001,8001,1"]
    roster_path.write_text("\n".join(rows))
    arguments = ("cluster", "init", tmp_path / "network", "--roster", roster_path)
    assert "--allow-single-server" in run_command(*arguments, exit_code=1)
    run_command(*arguments, "--allow-single-server")
    assert len(load_cluster(tmp_path / "network").peers) == 2


def test_absent_server_is_listed_only_on_request(create_running_cluster):
    cluster = create_running_cluster(3, straggler_timeout_seconds=0)
    clients = create_clients(cluster)
    submit_votes({index: clients[index] for index in (0, 1)}, 1)
    clients[0].get_record(1, HANG_TIMEOUT_SECONDS)
    peer_directory = cluster.directory / cluster.peers[0].directory
    arguments = ("membership", "list", peer_directory, "--absent-rounds=1", "--format=indices")
    assert run_command(*arguments) == "Omitted 1 server without a vote; see --include-servers.\n"
    assert run_command(*arguments, "--include-servers") == "2\n"


def test_cancel_withdraws_a_batch_that_waits_for_a_quorum(create_running_cluster, tmp_path):
    cluster = create_running_cluster(3)
    client, removals_path = create_clients(cluster)[0], tmp_path / "removals.json"
    peer_directory = cluster.directory / cluster.peers[0].directory
    assert "no removal" in run_command("membership", "cancel", peer_directory)
    run_command("membership", "revoke", cluster.directory, 2, "--output", removals_path)
    run_command("cluster", "stop", cluster.directory, "--peer=1", "--peer=2")
    run_command("membership", "submit", peer_directory, removals_path, "--timeout=0", exit_code=1)

    assert (
        run_command("membership", "cancel", peer_directory) == "Withdrew the removal of peer 2.\n"
    )
    wait_until(lambda: client.get_status().pending_removals.state == "refused")
