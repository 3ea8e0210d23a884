"""The causes that real peers report while they wait for phones, or for their own registration."""

from tallynet.cluster.manifest import load_cluster
from tallynet.embedding import EmbeddedPeer
from tests.cli.membership import create_request, run_operator_command
from tests.cli.networks import create_network
from tests.cluster.support import create_clients, run_command, submit_votes, wait_until


def test_round_that_lacks_only_the_votes_of_phones_waits_for_them(tmp_path, free_ports):
    create_network(tmp_path, free_ports, 2, 8)
    servers = load_cluster(tmp_path / "network").select_peers([0, 1])
    try:
        run_command("cluster", "start", servers.directory, "--peer=0", "--peer=1")
        submit_votes(clients := create_clients(servers), 1)
        wait_until(lambda: clients[0].get_status().progress.vote_count == 2)
        assert clients[0].get_status().cause == "waiting_for_intermittent_peers"
    finally:
        run_command("cluster", "stop", servers.directory)


def test_device_is_not_registered_until_its_network_runs(
    create_stopped_cluster, free_ports, tmp_path
):
    cluster = create_stopped_cluster(3)
    run_operator_command("sign", cluster, create_request(tmp_path, free_ports[0]))
    run_command("membership", "install", tmp_path, cluster.directory / "sign")
    with EmbeddedPeer(tmp_path) as device:
        assert device.client.get_status().cause == "not_registered"
        run_command("cluster", "start", cluster.directory)
        wait_until(lambda: device.client.get_status().cause == "waiting_for_votes")
