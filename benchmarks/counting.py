"""Measure one server that stores and counts every vote of a round, as with 5 to 7 servers.

It runs the peer's own fragment store, counter and work queue on `keyboard` votes, which arrive in
batches. Times are CPU time. `at once` is one call over all votes, which needs 0.2 MB for each.
Each case runs in a new process, whose peak memory is reported above its size before the first vote.
"""

import argparse
import multiprocessing
import pickle
import resource
import tempfile
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path
from random import Random

import numpy as np

from benchmarks.harness.workload import ALL_PROBES, CLASS_COUNT, PROBE_COUNT
from benchmarks.votes.corpus import Corpus
from benchmarks.votes.next_word import build_keyboard_votes
from tallynet.protocol.chain.history import History
from tallynet.protocol.environment.clock import PeerClock
from tallynet.protocol.environment.disk import Disk
from tallynet.protocol.environment.outbox import PeerOutbox
from tallynet.protocol.genesis import Settings
from tallynet.protocol.interface import Key, Table
from tallynet.protocol.messages.dispersal import Fragment
from tallynet.protocol.placement.task_graph import TaskKind
from tallynet.protocol.services.tallying.fragment_store import FragmentStore
from tallynet.protocol.services.tallying.slice_counter import SliceCounter
from tallynet.protocol.services.tallying.task_output import Output, combine_inputs
from tallynet.protocol.services.tallying.work_queue import WorkGroup, WorkQueue
from tallynet.simulation.scenario import build_genesis, build_member
from tallynet.simulation.storage import Storage
from tallynet.tally.codec import VectorCodec
from tallynet.tally.histogram import count_votes
from tallynet.tally.steps import Steps

SERVER_COUNT, ROUND_NUMBER = 7, 5
BATCH_VOTE_COUNT = 100
CORPUS_PHONE_COUNT = 1_000  # a larger corpus takes more memory than the count
VOTE_ID = bytes(20)


class FileReader:
    """A `StorageReader` for the rows of one height, with a file for each."""

    def __init__(self, directory: Path) -> None:
        self.directory = directory

    def read_row(self, key: Key) -> bytes:
        return (self.directory / key.name.hex()).read_bytes()

    def read_rows(self, table: Table, number: int) -> dict[bytes, bytes]:
        return {}  # only a restart reads the index rows

    def list_names(self, table: Table, number: int) -> list[bytes]:
        return [bytes.fromhex(path.name) for path in self.directory.iterdir()]


def build_corpus(index: int) -> Corpus:
    """Every index has the same languages and probes, and other phones."""
    corpus = Corpus(CORPUS_PHONE_COUNT, seed=1)
    probes = corpus.sample_global_examples(PROBE_COUNT)
    corpus.sample_global_examples = lambda _: probes
    corpus.rng = np.random.default_rng([1, index])
    for rules in corpus.slang_rules:
        rules[rules >= 0] = corpus.rng.choice(corpus.vocabularies[-1], np.count_nonzero(rules >= 0))
    return corpus


def write_reference(directory: Path) -> None:
    votes = build_keyboard_votes(build_corpus(0))(ROUND_NUMBER - 1, range(300), ALL_PROBES)
    np.save(directory / "reference.npy", count_votes(votes, 0).compute_labels())


def load_codec(directory: Path) -> VectorCodec:
    return VectorCodec(PROBE_COUNT, CLASS_COUNT, np.load(directory / "reference.npy"))


def write_votes(directory: Path, index: int) -> None:
    if not (path := directory / f"votes-{index}.pickle").exists():
        codec, generate_votes = load_codec(directory), build_keyboard_votes(build_corpus(index))
        votes = (
            generate_votes(ROUND_NUMBER, [i], ALL_PROBES)[0] for i in range(CORPUS_PHONE_COUNT)
        )
        path.write_bytes(pickle.dumps([codec.encode_slices(vote, 1)[0] for vote in votes]))


def read_votes(directory: Path, vote_count: int) -> Iterator[bytes]:
    for index, start in enumerate(range(0, vote_count, CORPUS_PHONE_COUNT)):
        payloads = pickle.loads((directory / f"votes-{index}.pickle").read_bytes())
        yield from payloads[: vote_count - start]


class CallTimer:
    def __init__(self) -> None:
        self.durations: list[float] = []

    def run_call(self, function: Callable[..., object], *arguments: object) -> None:
        start_time = time.thread_time()
        function(*arguments)
        self.durations.append(time.thread_time() - start_time)


def count_at_once(directory: Path, vote_count: int, timer: CallTimer) -> tuple[bytes, int, int]:
    """Return the digest, the number of entries, and the number of calls before the close."""
    codec, payloads, results = load_codec(directory), list(read_votes(directory, vote_count)), []

    def count_all() -> None:
        tally = codec.count_slices(payloads, 0, PROBE_COUNT)
        tally.compute_labels()
        results.append((tally.compute_digest(), len(tally.classes), 0))

    timer.run_call(count_all)
    return results[0]


def count_in_steps(directory: Path, vote_count: int, timer: CallTimer) -> tuple[bytes, int, int]:
    settings = Settings(probe_count=PROBE_COUNT, class_count=CLASS_COUNT)
    members = [build_member(i, is_intermittent=i >= SERVER_COUNT) for i in range(vote_count)]
    cell = History(build_genesis(settings, members), Disk(Storage())).epoch.layout.cells[0]
    clock, outputs = PeerClock(0.0, 0.5), []
    queue, row_directory = WorkQueue(clock), tempfile.TemporaryDirectory()
    work, disk = (
        WorkGroup(queue, lambda: True),
        Disk(reader := FileReader(Path(row_directory.name))),
    )
    fragments = FragmentStore(disk, Random(0), height=2)
    counter = SliceCounter(PeerOutbox(0), work, fragments, load_codec(directory), cell, 0)
    fragments.set_listener(counter.add_votes)

    def finish_work() -> None:
        while work.pending:
            clock.advance_time(clock.now + 1)
            timer.run_call(queue.check_timeouts)

    def elect_labels() -> Steps[None]:
        inputs = [Output(vote_count, 0, counter.tally)]
        outputs.append((yield from combine_inputs(TaskKind.LABEL, inputs, settings, False)))

    for voter, payload in enumerate(read_votes(directory, vote_count)):
        clock.advance_time(clock.now + 1)
        timer.run_call(fragments.add_fragments, [Fragment(voter, VOTE_ID, 0, payload)])
        if (voter + 1) % BATCH_VOTE_COUNT == 0:
            timer.run_call(fragments.save_fragments)
            disk.request_sync()
            for key, row in disk.take_batch().rows.items():
                if key.table is Table.FRAGMENT:
                    (reader.directory / key.name.hex()).write_bytes(row)
            disk.handle_write_done()
            finish_work()
    open_call_count, closed_set = len(timer.durations), dict.fromkeys(range(vote_count), VOTE_ID)
    timer.run_call(counter.count_closed_set, closed_set, lambda: work.submit_steps(elect_labels()))
    finish_work()
    row_directory.cleanup()
    return outputs[0].digest, counter.tally.entry_count, open_call_count


def measure_case(
    count: Callable[..., tuple], directory: Path, vote_count: int
) -> tuple[bytes, str]:
    timer, base_kib = CallTimer(), resource.getrusage(resource.RUSAGE_SELF).ru_maxrss
    digest, entry_count, open_call_count = count(directory, vote_count, timer)
    peak_mb = (resource.getrusage(resource.RUSAGE_SELF).ru_maxrss - base_kib) * 1024 / 1e6
    return digest, (
        f"CPU {sum(timer.durations):.2f} s, after the close "
        f"{sum(timer.durations[open_call_count:]):.2f} s; longest call "
        f"{1e3 * max(timer.durations):.0f} ms; peak {peak_mb:.0f} MB; "
        f"{entry_count:,} entries"
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--votes", type=int, nargs="+", default=[1_000, 24_000])
    parser.add_argument("--cache", type=Path, help="a directory that keeps the generated votes")
    parser.add_argument("--jobs", type=int, default=4, help="processes that generate votes")
    arguments, context = parser.parse_args(), multiprocessing.get_context("spawn")
    with tempfile.TemporaryDirectory() as temporary_directory:
        (directory := arguments.cache or Path(temporary_directory)).mkdir(exist_ok=True)
        indices = range(-(-max(arguments.votes) // CORPUS_PHONE_COUNT))
        with ProcessPoolExecutor(arguments.jobs, context) as pool:
            pool.submit(write_reference, directory).result()
            list(pool.map(write_votes, [directory] * len(indices), indices))
        for vote_count in arguments.votes:
            digests = set()
            for name, count in (("at once", count_at_once), ("in steps", count_in_steps)):
                with ProcessPoolExecutor(1, context) as pool:
                    digest, text = pool.submit(measure_case, count, directory, vote_count).result()
                digests.add(digest)
                print(f"{vote_count:,} votes {name}: {text}", flush=True)
            assert len(digests) == 1, "the two tallies differ"


if __name__ == "__main__":
    main()
