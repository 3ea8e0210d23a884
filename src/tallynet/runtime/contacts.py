"""Finds the network when no peer that this one has in its registry is left."""

import asyncio
import itertools
from collections.abc import Sequence

from tallynet.protocol.genesis import Member
from tallynet.protocol.messages.frames import encode_messages
from tallynet.protocol.messages.links import Ping
from tallynet.protocol.peer import Peer
from tallynet.runtime.transport import Transport

CONTACTS_PER_STEP = 8
FIRST_DELAY_SECONDS = 2.0  # normally enough to catch up from a member of the genesis
MAX_DELAY_SECONDS = 16.0


async def ping_contacts(peer: Peer, transport: Transport, contacts: Sequence[Member]) -> None:
    """Ping each of `contacts` that the registry of `peer` lacks, in turn, until `peer` is ready.

    The answer has the contact's height, so `peer` fetches the decisions that it has missed.
    """
    indices = itertools.cycle(contact.index for contact in contacts)
    delay_seconds = FIRST_DELAY_SECONDS
    await asyncio.sleep(delay_seconds)
    while not peer.is_ready:
        frame = encode_messages([peer.tag_message(Ping(peer.get_status().height))])
        unknown = filter(peer.registry.is_unused_index, itertools.islice(indices, len(contacts)))
        for index in itertools.islice(unknown, CONTACTS_PER_STEP):
            transport.send_frame(index, frame)
        delay_seconds = min(2 * delay_seconds, MAX_DELAY_SECONDS)
        await asyncio.sleep(delay_seconds)
