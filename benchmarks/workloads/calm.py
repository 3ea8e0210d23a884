"""Workloads in which no peer fails, and all submit at once."""

from dataclasses import replace

from benchmarks.harness.workload import (
    Link,
    VoteGenerator,
    Workload,
    generate_mobile_links,
    shuffle_peers,
)
from benchmarks.votes import next_word, sampled, trained
from benchmarks.votes.corpus import Corpus

ALL_ROUNDS = range(1, 1_000_000)


def _build_calm(peer_count: int, seed: int, round_count: int, votes: VoteGenerator) -> Workload:
    return Workload(
        links=generate_mobile_links(peer_count, seed),
        round_count=round_count,
        generate_votes=votes,
        inclusive_rounds=ALL_ROUNDS,
    )


def build_keyboard(peer_count: int, seed: int) -> Workload:
    """The votes of next-word learners. Rounds 3 to 6 are the steady state."""
    corpus = Corpus(peer_count, seed)
    workload = _build_calm(peer_count, seed, 6, next_word.build_keyboard_votes(corpus))
    return replace(workload, cohorts=[f"language-{index}" for index in corpus.primary_language])


def build_trained(peer_count: int, seed: int) -> Workload:
    """Votes that mostly repeat the previous labels."""
    return _build_calm(peer_count, seed, 5, trained.build_trained_votes(peer_count, seed))


def build_random_votes(peer_count: int, seed: int) -> Workload:
    """Uniform, incompressible votes."""
    return _build_calm(peer_count, seed, 3, sampled.build_random_votes(seed))


def build_packet_loss(peer_count: int, seed: int, loss_rate: float = 0.02) -> Workload:
    """Close majorities on links that lose 2% of their packets, with repeated PUTs."""
    workload = _build_calm(peer_count, seed, 3, sampled.build_close_votes(seed))
    links = [replace(link, loss_rate=loss_rate) for link in workload.links]
    return replace(workload, links=links, repeat_rate=0.1, inclusive_rounds=())


def build_no_hints(peer_count: int, seed: int) -> Workload:
    """`keyboard`, with no link rates in the roster."""
    return replace(build_keyboard(peer_count, seed), declared_links=[Link(0, 0, 0)] * peer_count)


def build_wrong_hints(peer_count: int, seed: int) -> Workload:
    """`keyboard`, where the roster overstates 5% of the links and understates 5%, tenfold."""
    keyboard = build_keyboard(peer_count, seed)
    links = list(keyboard.links)
    for position, peer in enumerate(shuffle_peers(peer_count, seed)[: max(1, peer_count // 10)]):
        link, factor = links[peer], 0.1 if position % 2 else 10
        links[peer] = Link(round(link.uplink_kbps * factor), round(link.downlink_kbps * factor), 0)
    return replace(keyboard, declared_links=links)
