"""The operator publishes only URLs and TLS authorities that phones can use."""

import itertools
import re
import socket
import subprocess
import sys

import pytest
from cryptography import x509

from tallynet.cluster.gateway_authority import read_tls_root
from tallynet.cluster.gateways import normalize_url
from tallynet.errors import OperatorError
from tallynet.formatting import format_peers
from tallynet.phone import Application, Outcome, Phone
from tallynet.runtime.hosts import is_local_address
from tests.cli.membership import create_request
from tests.cluster.support import HANG_TIMEOUT_SECONDS, read_state, run_command, wait_until
from tests.gateway.certificates import create_certificate, encode_pem, install_certificate
from tests.gateway.processes import create_network

ROOT = create_certificate("root", "root")


@pytest.mark.parametrize(
    ("url", "expected"),
    [
        ("https://Gateway.Test.:8443/", "https://gateway.test:8443"),
        ("https://gateway.test:8443/a%20b\r", "https://gateway.test:8443/a%20b"),
        ("https://[0:0::1]", "https://[::1]"),
        ("https://gateway.test/wörter", None),
        ("https://gateway.test/a\tb", None),
    ],
)
def test_request_has_the_normalized_url(tmp_path, url, expected):
    """reports-1."""
    with create_network(tmp_path / "network", 1, 0) as network:
        path = network.get_path(0)
    output = run_command("gateway", "enable", path, "--url", url, exit_code=int(expected is None))
    if expected is None:
        assert "percent-encoded" in output
    else:
        assert f'"{expected}"' in (path / "gateway-request.json").read_text()


def test_host_that_java_refuses_is_refused():
    """phonetest-4."""
    with pytest.raises(OperatorError, match="hyphen"):
        normalize_url("https://gateway-.test")


@pytest.mark.parametrize(
    ("certificates", "message"),
    [
        ([create_certificate("intermediate", "root")], "its issuer is CN=root"),
        ([create_certificate("intermediate", "root"), ROOT], "it has 2 certificates"),
        ([create_certificate("root", "root", remaining_days=-1)], "it has expired"),
    ],
)
def test_root_that_a_phone_would_refuse_is_refused(tmp_path, certificates, message):
    """outside-2."""
    (path := tmp_path / "root.pem").write_bytes(encode_pem(*certificates))
    with pytest.raises(OperatorError, match=message):
        read_tls_root(path)


def test_change_of_the_authority_strands_no_phone(tmp_path, free_ports):
    """outside-2, reports-2. The enrollment key knows only the first authority."""
    (root_path := tmp_path / "root.pem").write_bytes(encode_pem(ROOT))
    backend, output_path, phone = tmp_path / "backend", tmp_path / "output.json", tmp_path / "phone"
    with create_network(tmp_path / "network", 1, 0) as network:
        server = network.get_path(0)
        publish = ("gateway", "publish", network.directory, server, "--tls-root", root_path)
        network.start_servers([0])
        run_command("keys", "add", network.directory, backend, "--output", output_path)
        run_command("keys", "submit", server, output_path)
        assert "phones would refuse these gateways" in run_command(*publish, exit_code=1)
        network.kill_server(0)
        install_certificate(server, "root")
        network.start_servers([0])
        run_command(*publish)
        request = create_request(phone, free_ports[0], "--intermittent", "--outbound-only")
        run_command("membership", "sign", backend, request, "--output", output_path)
        run_command("membership", "install", phone, output_path)

        report = Phone(phone).run_visit(Application(), 30)

    assert report.outcome in (Outcome.ENROLLING, Outcome.NOT_VOTED)


def test_removal_of_the_last_usable_gateway_is_refused(tmp_path):
    """phonetest-3."""
    with create_network(tmp_path / "network", 2, 0) as network:
        install_certificate(network.get_path(1), "root")
        network.start_servers([0, 1])
        arguments = ("gateway", "publish", network.directory, network.get_path(0), "--remove", 0)

        assert "phones would refuse these gateways" in run_command(*arguments, exit_code=1)


def test_certificate_that_java_refuses_is_refused(tmp_path):
    """phonetest-4."""
    (root_path := tmp_path / "root.pem").write_bytes(encode_pem(ROOT))
    only_key_agreement = x509.KeyUsage(*(index == 4 for index in range(9)))
    with create_network(tmp_path / "network", 1, 0) as network:
        install_certificate(server := network.get_path(0), "root", key_usage=only_key_agreement)
        network.start_servers([0])
        arguments = ("gateway", "publish", network.directory, server, "--tls-root", root_path)

        assert "lacks digitalSignature" in run_command(*arguments, exit_code=1)


def test_gateway_reports_the_expiry_of_its_certificate(tmp_path):
    """outside-5."""
    with create_network(tmp_path / "network", 1, 0) as network:
        certificate = install_certificate(network.get_path(0), "root", remaining_days=3)
        network.start_servers([0])
        log_path = network.cluster.get_log_path(network.cluster.peers[0])
        wait_until(lambda: "gateway_certificate_expiring" in log_path.read_text())
        pattern = r"^tallynet_gateway_certificate_expiry_timestamp_seconds (.+)"
        (value,) = re.findall(pattern, network.clients[0].get_metrics(), re.MULTILINE)

    assert float(value) == certificate.not_valid_after_utc.timestamp()


@pytest.mark.skipif(not is_local_address("::1"), reason="this machine has no IPv6")
def test_ipv6_wildcard_accepts_both_families(tmp_path, free_ports):
    """reports-7."""
    with create_network(tmp_path / "network", 1, 0) as network:
        names = ("--listen", "--gateway-listen", "--metrics-listen")
        options = [f"{name}=[::]:{port}" for name, port in zip(names, free_ports, strict=False)]
        command = [sys.executable, "-m", "tallynet", "peer", "run", network.get_path(0), *options]
        with subprocess.Popen(command) as process:
            try:
                wait_until(lambda: read_state(network.clients[0]) == "ready")
                for address in itertools.product(["127.0.0.1", "::1"], free_ports[:3]):
                    socket.create_connection(address, HANG_TIMEOUT_SECONDS).close()
            finally:
                process.terminate()


def test_first_list_omits_the_directory_of_a_removed_server(tmp_path):
    """operator-19."""
    with create_network(tmp_path / "network", 3, 0, has_gateways=False) as network:
        directory, server, path = network.directory, network.get_path(0), tmp_path / "removal.json"
        run_command("gateway", "init", directory)
        network.start_servers(network.servers)
        run_command("membership", "revoke", directory, 2, "--output", path)
        run_command("membership", "submit", server, path)
        wait_until(lambda: network.clients[0].get_members().removed)

        assert f"has {format_peers([0, 1])}," in run_command(
            "gateway", "publish", directory, server
        )
