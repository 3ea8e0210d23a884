"""Submits the key orders that `cluster.create_cluster` has signed, and what they make void."""

import asyncio
import itertools
import json
from collections.abc import Callable
from pathlib import Path

from benchmarks.harness.client import Client
from benchmarks.harness.cluster import ENROLLMENT_ORDERS, ROTATION_ORDERS, VOID_REMOVAL

POLL_INTERVAL_SECONDS = 1.0


async def change_keys(
    client: Client,
    list_peers: Callable[[], list[int]],
    cluster_directory: Path,
    registered_count: int,
) -> None:
    """Add the enrollment key. At `registered_count` peers, revoke it and rotate the operator key.

    Then submit a removal with the old operator key's signature. `list_peers` returns the peers
    that can take a request.
    """

    async def poll_statuses():
        for index in itertools.count():
            if peers := list_peers():
                peer = peers[index % len(peers)]
                reply = await client.send_request(peer, "status")
                if reply.body.get("state") == "ready":
                    yield peer, json.loads(reply.content)
            await asyncio.sleep(POLL_INTERVAL_SECONDS)

    async def apply_orders(name: str) -> int:
        orders = json.loads((cluster_directory / name).read_text())
        document = {"removals": [], "key_orders": orders}
        sequences = [sequence for sequence, *_ in orders]
        client.recorder.add_event(
            "key_orders", sequences=sequences, is_last=name == ROTATION_ORDERS
        )
        async for peer, status in poll_statuses():
            if status["key_sequence"] >= sequences[-1]:
                break
            await client.send_request(peer, "key_orders", document=document)
        return sequences[-1]

    await apply_orders(ENROLLMENT_ORDERS)
    async for _, status in poll_statuses():
        if status["registered_count"] >= registered_count:
            break
    last_sequence = await apply_orders(ROTATION_ORDERS)
    document = {"removals": json.loads((cluster_directory / VOID_REMOVAL).read_text())}
    async for peer, status in poll_statuses():
        if status["key_sequence"] == last_sequence:
            reply = await client.send_request(peer, "removal_with_old_key", document=document)
            if reply.status in (202, 422):
                return
