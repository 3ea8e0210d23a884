"""Fetches what a learner's store lacks of the rounds that the phone has passed.

Another program may have used the phone's directory: `peer run` skips rounds, and neither it nor
`tallynet visit` downloads a task.
"""

import contextlib
from collections import Counter
from dataclasses import dataclass, field

from tallynet.phone.interface import FinalLabels, LabelStore, logger
from tallynet.phone.label_archive import DamagedLabelsError
from tallynet.phone.platform import ServerError
from tallynet.phone.results import fetch_old_labels, fetch_old_result
from tallynet.phone.session import Session
from tallynet.phone.state import decode_result
from tallynet.phone.task_files import TaskDownloads
from tallynet.tally.vector import Vector


@dataclass
class BackfillHistory:
    """What one visit keeps across rounds and failovers."""

    lost_rounds: set[tuple[int, int]] = field(default_factory=set)  # generation and round
    failure_counts: Counter[str] = field(default_factory=Counter)  # by URL


async def backfill_rounds(
    session: Session,
    url: str,
    backlog: int | None,
    downloads: TaskDownloads | None,
    history: BackfillHistory,
) -> None:
    """Without `downloads`, it fetches only labels. The last learned round is never skipped."""
    store, last_round = session.application, session.state.last_final_round
    if not isinstance(store, LabelStore) or (learned := store.get_last_learned_round()) is None:
        return
    # The learner compares the decision of that round, and extends its labels.
    is_held = 0 < learned <= last_round
    if is_held and await _obtain_labels(session, url, store, history, learned) is None:
        result = decode_result(await fetch_old_result(session, url, learned))
        store.accept_lost_round(learned, result.decision_hash.hex())
    if downloads and is_held and not store.has_learned_task():
        result = decode_result(await fetch_old_result(session, url, learned))
        await downloads.fetch_round_task(session, url, result)
        if not store.has_learned_task():
            await downloads.fetch_next_task(session, url, result)
    # The labels have only the digest of their task, and its result has the rest.
    held = session.state.final_result
    task_digests = downloads.backfilled_digests if downloads else set()
    if downloads and held and learned < last_round:
        await downloads.fetch_round_task(session, url, held.statement)
        task_digests.add(held.statement.task.task_digest)
    for number in range(learned + 1, last_round + 1):
        is_skipped = number <= last_round - (backlog or last_round)
        labels = await _obtain_labels(session, url, store, history, number, is_skipped)
        if is_skipped:
            continue
        if downloads and labels and labels.task_digest and labels.task_digest not in task_digests:
            result = decode_result(await fetch_old_result(session, url, number))
            await downloads.fetch_round_task(session, url, result)
            task_digests.add(labels.task_digest)


async def _obtain_labels(
    session: Session,
    url: str,
    store: LabelStore,
    history: BackfillHistory,
    round_number: int,
    is_skipped: bool = False,
) -> FinalLabels | None:
    """With `is_skipped`, it only replaces a damaged file, which would stop the learner."""
    if (key := (session.state.generation, round_number)) in history.lost_rounds:
        return None
    damaged_path, previous = None, None
    try:
        if (labels := store.read_labels(round_number)) is not None or is_skipped:
            return labels
    except DamagedLabelsError as damage:
        logger.warning("%s", damage)
        damaged_path = damage.path
    with contextlib.suppress(DamagedLabelsError):
        previous = store.read_labels(round_number - 1)
    base = None if previous is None else previous.labels
    if (labels := await _fetch_labels(session, url, history, round_number, base)) is None:
        logger.warning("round %d counts as a round without labels: they are lost", round_number)
        if damaged_path is not None:
            damaged_path.unlink()
        history.lost_rounds.add(key)
        return None
    store.accept_labels(labels)
    return labels


async def _fetch_labels(
    session: Session, url: str, history: BackfillHistory, round_number: int, base: Vector | None
) -> FinalLabels | None:
    """Return None after `labels_lost` from two servers, or the only one.

    One server may not know that they have returned, and a learner passes a round only once.
    """
    urls, loss_count = session.list_urls(), 0
    index = urls.index(url) if url in urls else 0
    other_urls, failover = [*urls[index + 1 :], *urls[:index]], session.failover
    other_urls.sort(key=lambda item: (history.failure_counts[item], item in failover.failures))
    for next_url in (url, *other_urls):
        try:
            return await fetch_old_labels(session, next_url, round_number, base)
        except ServerError as error:
            loss_count += error.code == "labels_lost"
            if loss_count == 0:
                raise
            if loss_count == min(2, len(urls)):
                return None
            if error.code != "labels_lost" and not failover.get_retry_delay(next_url):
                history.failure_counts[next_url] += 1  # each further try may cost a timeout
        session.platform.leave_server(next_url)
    raise ServerError("unavailable", f"only one server has answered for round {round_number}")
