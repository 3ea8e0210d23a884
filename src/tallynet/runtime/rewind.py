"""Applies a `RewindPlan` to the database of a stopped peer."""

import asyncio
import contextlib
from functools import partial

from tallynet.protocol.peer import Peer
from tallynet.protocol.replication.rewind import RewindPlan
from tallynet.runtime.database import DATABASE_NAME, Owner
from tallynet.runtime.directory import PeerDirectory
from tallynet.runtime.keys import compute_shared_secret
from tallynet.runtime.state_directory import archive_database
from tallynet.runtime.storage import Storage


async def rewind_database(directory: PeerDirectory, after_round: int | None) -> RewindPlan | None:
    """Return the plan, if one is needed. Apply it only if its last kept round is `after_round`.

    The caller holds the lock on `directory`.
    """
    member = directory.config.member
    owner = Owner(directory.genesis_digest, member.index)
    with contextlib.closing(Storage(directory.state_path / DATABASE_NAME, owner, 0)) as storage:
        plan = Peer(
            directory.genesis,
            member,
            storage,
            seed=0,  # none of its effects is carried out
            now=0,
            compute_shared_secret=partial(compute_shared_secret, directory.private_key),
        ).requests.plan_rewind()
        if plan is not None and plan.last_kept_round == after_round:
            archive_database(directory.state_path)
            result = asyncio.Future[Exception | None]()
            storage.start_write(plan.batch, result.set_result)
            if (error := await asyncio.shield(result)) is not None:
                raise error
    return plan
