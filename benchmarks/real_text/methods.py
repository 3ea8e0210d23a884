"""What the fleet computes together with each method: labels, or the weights of a network."""

import functools
from concurrent.futures import Executor

import numpy as np

from benchmarks.real_text.federated import FedAdamOptions, train_fedadam
from benchmarks.real_text.fleet import Fleet
from benchmarks.real_text.voting import ROUND_COUNT, run_rounds
from tallynet.learning.bridge import Bridge
from tallynet.learning.keyboard.distillation import distill_labels
from tallynet.learning.keyboard.label_log import FleetCounts, LabelLog
from tallynet.learning.keyboard.pretrained import PretrainedKeyboard, create_network_bridge
from tallynet.learning.keyboard.tokens import Text
from tallynet.learning.keyboard.voter import Voter
from tallynet.learning.learner import Array, State
from tallynet.learning.text import START_CLASS
from tallynet.tally.codec import VectorCodec
from tallynet.tally.histogram import count_votes, merge_tallies
from tallynet.tally.labels import Labels, encode_labels

FEDADAM_OPTIONS = {
    "fedadam": FedAdamOptions(1600),
    "quantized": FedAdamOptions(800, server_rate=0.007, upload_step=1, download_step=0.7),
}
SAMPLE_INTERVAL = 4  # the costly rows are measured on every fourth phone
BRIDGE_OPTIONS = {"period": 5, "stripe_count": 4, "budget_bytes": 40_000}


def get_label_log(fleet: Fleet, name: str) -> LabelLog:
    """In the `placebo`, as many shards of the public text vote as there are phones."""

    def compute_log() -> State:
        task, phone_count = fleet.task, len(fleet.phones)
        if name == "placebo":
            shards = np.array_split(task.public_tokens, phone_count)
            texts = [Text(task.words, np.append(START_CLASS, shard)) for shard in shards]
            voters = [Voter(task, text, []) for text in texts]
        else:
            voters = [fleet.read_text(index).voter for index in range(phone_count)]
        return LabelLog().append_rounds(task, None, run_rounds(task, voters))._asdict()

    return LabelLog.from_state(fleet.get_arrays(f"labels-{name}", compute_log))


def measure_label_bytes(fleet: Fleet) -> float:
    """Return a phone's mean payload for all rounds: its encoded votes, and the encoded labels."""

    def compute_size() -> State:
        task, sizes = fleet.task, []
        codec = VectorCodec(task.probe_count, task.class_count, None)

        def measure_votes(_: int, votes: Array) -> None:
            payloads = (codec.encode_slices(vote, 1)[0] for vote in votes[::SAMPLE_INTERVAL])
            sizes.append(np.mean([len(payload) for payload in payloads]))

        voters = [fleet.read_text(index).voter for index in range(len(fleet.phones))]
        for _, labels, exponents in run_rounds(task, voters, measure_votes):
            sizes.append(len(encode_labels(Labels(labels, exponents), codec)))
            codec = VectorCodec(task.probe_count, task.class_count, labels)
        return {"byte_count": np.sum(sizes)}

    return float(fleet.get_arrays("label-bytes", compute_size)["byte_count"])


@functools.lru_cache(maxsize=8)
def get_fleet_counts(fleet: Fleet, name: str, last_round: int = ROUND_COUNT) -> FleetCounts:
    log = get_label_log(fleet, name) if last_round else LabelLog()
    return log.count_votes(fleet.task, last_round)


def get_network(fleet: Fleet, name: str, pool: Executor | None = None) -> tuple[State, float]:
    """Return the weights that each phone fine-tunes, and its payload bytes for them, both ways."""

    def compute_network() -> State:
        task, byte_count = fleet.task, 0.0
        if name in FEDADAM_OPTIONS:
            texts = fleet.read_training_classes()
            weights, byte_count = train_fedadam(task.weights, texts, FEDADAM_OPTIONS[name])
        elif name == "distilled":
            labels = get_label_log(fleet, "voting").select_labels(ROUND_COUNT)
            weights = distill_labels(task, task.weights, labels)
        else:
            assert name == "bridge" and pool is not None
            weights, byte_count = _merge_embeddings(fleet, pool)
        return {**weights, "byte_count": np.array(byte_count)}

    arrays = dict(fleet.get_arrays(f"network-{name}", compute_network))
    return arrays, float(arrays.pop("byte_count"))


def _merge_embeddings(fleet: Fleet, pool: Executor) -> tuple[State, float]:
    """Only the sampled phones vote on rows, as if the others had the count model."""
    task, indices = fleet.task, range(0, len(fleet.phones), SAMPLE_INTERVAL)
    bridge = create_network_bridge(task.weights, **BRIDGE_OPTIONS)
    receiver = PretrainedKeyboard(task, fleet.directory / "private-0.txt")
    codec, byte_count = VectorCodec(bridge.probe_count, bridge.class_count, None), 0.0
    for number in range(bridge.period, ROUND_COUNT + 1, bridge.period):
        tally = count_votes(np.empty((0, bridge.probe_count), np.int32), 0)
        vote_on_rows = functools.partial(
            _vote_on_rows, fleet, bridge, number, receiver.merged_changes
        )
        for vote in pool.map(vote_on_rows, indices):
            tally = merge_tallies([tally, count_votes(vote[None].astype(np.int32), 0)])
            byte_count += len(codec.encode_slices(vote.astype(np.int32), 1)[0]) / len(indices)
        labels = tally.compute_labels(0, task.minimum_label_votes)
        byte_count += len(codec.encode_labels(labels))
        bridge.apply_labels(receiver, number, labels)
    embedding = task.weights["embedding"] + receiver.merged_changes
    return {**task.weights, "embedding": embedding}, byte_count


def _vote_on_rows(fleet: Fleet, bridge: Bridge, number: int, changes: Array, index: int) -> Array:
    keyboard = PretrainedKeyboard(fleet.task, fleet.directory / f"private-{index}.txt")
    keyboard.set_rows(np.arange(len(changes)), changes)
    return bridge.create_vote(keyboard, number).astype(np.int8)
