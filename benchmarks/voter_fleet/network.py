"""Derives the keys, the genesis and the servers' directories from the plan.

Anybody who knows the seed has every private key, so such a network is only for measurements.
"""

import hashlib
import ssl
import tempfile
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from itertools import groupby
from pathlib import Path

from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

from benchmarks.voter_fleet.schedule import Plan
from tallynet.client import Client
from tallynet.cluster.creation import build_first_settings, build_member, build_peer_config
from tallynet.cluster.enrollment import encode_ticket
from tallynet.cluster.gateway_authority import AUTHORITY_KEY_NAME, GatewayAuthority
from tallynet.cluster.gateways import build_request, enable_gateway
from tallynet.cluster.ledger import Ledger, write_ledger
from tallynet.cluster.manifest import OPERATOR_KEY_NAME
from tallynet.cluster.roster import RosterEntry
from tallynet.cluster.tickets import import_phones
from tallynet.consensus.quorum import count_decision_quorum
from tallynet.errors import OperatorError
from tallynet.protocol.genesis import Genesis
from tallynet.protocol.records.phone_changes import build_phone_member
from tallynet.protocol.records.signatures import sign_change
from tallynet.runtime.database import Owner
from tallynet.runtime.directory import GENESIS_NAME, create_peer_directory
from tallynet.runtime.gateway.config import TLS_CERTIFICATE_NAME, GatewayConfig
from tallynet.runtime.host_record import create_host_record
from tallynet.runtime.keys import derive_peer_public_key
from tallynet.voter_protocol.certificates import OPERATOR_SIGNER, Signed
from tallynet.voter_protocol.keys import SigningKey
from tallynet.voter_protocol.statements import ServerList

PEER_PORT, GATEWAY_PORT, FIRST_API_PORT = 7000, 8443, 7100
LINK_KBPS = 1_000_000
# All phones of a load machine share its address, as behind a proxy.
REQUESTS_PER_ADDRESS_SECOND = 1_000_000


def derive_secret(seed: int, purpose: str, index: int = 0) -> bytes:
    return hashlib.sha256(f"{seed} {purpose} {index}".encode()).digest()


def derive_phone_key(seed: int, voter: int) -> SigningKey:
    return SigningKey(int.from_bytes(derive_secret(seed, "phone", voter)[:31]) + 1)


def _derive_public_key(seed: int, voter: int) -> bytes:
    return derive_phone_key(seed, voter).public_key


def _get_cohort(plan: Plan, voter: int) -> str:
    return f"language-{plan.get_language(voter)}"


class Network:
    def __init__(self, plan: Plan) -> None:
        self.plan, self._settings = plan, plan.schedule.build_settings()
        self._operator_key = derive_secret(plan.seed, "operator")
        self._keys = [derive_secret(plan.seed, "server", i) for i in range(plan.server_count)]
        self._servers = [
            build_member(
                index,
                derive_peer_public_key(self._keys[index]),
                RosterEntry(host, PEER_PORT, FIRST_API_PORT, LINK_KBPS, LINK_KBPS, non_voting=True),
            )
            for index, host in enumerate(plan.hosts)
        ]
        with tempfile.TemporaryDirectory() as directory:
            Path(directory, AUTHORITY_KEY_NAME).write_bytes(derive_secret(plan.seed, "authority"))
            self._authority = GatewayAuthority(Path(directory))
        requests = map(partial(build_request, port=GATEWAY_PORT), self._servers, self._keys)
        self.server_list = ServerList(
            derive_secret(plan.seed, "network"),
            sequence=1,
            operator_key=self._authority.list_key.public_key,
            first_replaced_round=0,
            quorum=count_decision_quorum(plan.server_count, self._settings.quorum_percent),
            servers=tuple(request.server for request in requests),
            # Each machine's root has the same key and name, but another serial number.
            tls_root=b"",
            minimum_label_votes=self._settings.minimum_label_votes,
        )
        operator = Ed25519PrivateKey.from_private_bytes(self._operator_key).public_key()
        signed = Signed.sign_statement(self.server_list, OPERATOR_SIGNER, self._authority.list_key)
        self.genesis = Genesis(
            build_first_settings(self._settings),
            operator.public_bytes_raw(),
            self._servers,
            signed.encode_record(),
        )
        self.genesis_digest = self.genesis.compute_digest()

    def derive_initial_keys(self) -> list[bytes]:
        voters = self.plan.initial_voters
        with ProcessPoolExecutor(min(8, len(voters) // 20_000 + 1)) as pool:
            derive_key = partial(_derive_public_key, self.plan.seed)
            return list(pool.map(derive_key, voters, chunksize=5_000))

    def import_phones(self, server_path: Path, public_keys: list[bytes]) -> None:
        """Register the initial phones, as the operator would."""
        client, first_voter = Client.from_peer_directory(server_path), self.plan.server_count
        with tempfile.TemporaryDirectory() as name:
            (directory := Path(name)).joinpath(OPERATOR_KEY_NAME).write_bytes(self._operator_key)
            (directory / GENESIS_NAME).write_bytes(self.genesis.encoded)
            write_ledger(directory, Ledger())
            for cohort, group in groupby(self.plan.initial_voters, partial(_get_cohort, self.plan)):
                voters = list(group)
                keys = [public_keys[voter - first_voter] for voter in voters]
                if import_phones(directory, client, keys, cohort) != voters:
                    raise OperatorError(f"the phones of {cohort} have not got the planned indices")

    def create_tls_context(self) -> ssl.SSLContext:
        context = ssl.create_default_context(cadata=self._authority.tls_root)
        if (group := self.plan.schedule.tls_group) is not None:
            context.set_ecdh_curve(group)
        return context

    def issue_ticket(self, voter: int) -> bytes:
        """Return what the application's backend would send to that phone."""
        key = _derive_public_key(self.plan.seed, voter)
        member = build_phone_member(voter, key, _get_cohort(self.plan, voter))
        certificate = sign_change(member, self._operator_key, self.genesis_digest)
        return encode_ticket(self.server_list.network_id, certificate)

    def create_server_directory(self, index: int, path: Path) -> None:
        config, key = (
            build_peer_config(self._servers[index], FIRST_API_PORT + index),
            self._keys[index],
        )
        create_peer_directory(path, config, key, self.genesis)
        gateway = GatewayConfig(
            port=GATEWAY_PORT, requests_per_address_second=REQUESTS_PER_ADDRESS_SECOND
        )
        certificate = enable_gateway(path, gateway).issue_certificate(self._authority)
        (path / TLS_CERTIFICATE_NAME).write_bytes(certificate)
        create_host_record(path, Owner(self.genesis_digest, index), key)
