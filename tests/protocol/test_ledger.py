"""The ledger that a sequence of decisions gives a round."""

import msgspec

from tallynet.consensus.peer_set import NO_PEERS, PeerSet
from tallynet.protocol.records.batch import EMPTY_SET_CHECKSUM, Batch, Release, Sum
from tallynet.protocol.records.decision import Abort, AbortCause, Checkpoint, Decision, Final
from tallynet.protocol.records.ledger import compute_ledger


def build_set(*indices):
    return PeerSet.from_indices(indices)


def build_decision(height, outcome, round_number=1, **fields):
    decision = Decision(height, b"", round_number, 1, outcome, NO_PEERS, **fields)
    return Decision.decode_record(decision.encoded)


FIRST = Batch(2, build_set(0, 1), {0: 10, 1: 11})
SECOND = Batch(3, build_set(2, 3), {0: 20, 1: 21})
CHECKPOINTS = [build_decision(batch.height, Checkpoint(batch)) for batch in (FIRST, SECOND)]
FIRST_SUM = Sum(1, 1, 1, b"first")


def test_checkpoints_and_the_final_list_each_voter_in_one_batch():
    final = build_decision(4, Final(build_set(0, 1, 2, 3, 4), b"", b"", (30, EMPTY_SET_CHECKSUM)))
    ledger = compute_ledger(1, [*CHECKPOINTS, final])

    assert (ledger.attempt, ledger.is_final, ledger.voters) == (1, True, final.outcome.participants)
    assert [list(batch.voters) for batch in ledger.batches] == [[0, 1], [2, 3], [4]]
    assert ledger.batches[-1].nonempty_cells == build_set(0)
    assert CHECKPOINTS[0].compute_next_position()[2:] == (1, 1)


def test_abort_of_format_6_keeps_its_bytes_and_releases_every_cell():
    data = msgspec.msgpack.encode([2, b"", 1, 1, [2, "peers are joining"], b"\x1f"])
    decision = Decision.decode_record(data)
    ledger = compute_ledger(1, [decision])

    assert decision.encoded == data
    assert decision.outcome == Abort("peers are joining", AbortCause.UNSPECIFIED)
    assert (ledger.attempt, ledger.voters, ledger.needed_heights) == (2, NO_PEERS, {2})
    assert PeerSet.from_range(0, 10_000) <= ledger.released[2]


def test_abort_unlists_only_the_voters_of_released_cells():
    released = (Release(2, build_set(1), build_set(1)), Release(4, build_set(0), NO_PEERS))
    abort = Abort("", batch=Batch(4, build_set(5), {1: 41}), released=released)
    ledger = compute_ledger(1, [*CHECKPOINTS, build_decision(4, abort)])

    assert list(ledger.voters) == [0, 2, 3, 5]
    assert ledger.batches == (Batch(2, build_set(0), {0: 10}), SECOND, abort.batch)
    assert ledger.released == {2: build_set(1), 4: build_set(0)}


def test_release_removes_the_ids_of_a_recovered_batch():
    recovered = Batch(2, build_set(0, 1), {0: 10, 1: 11}, {0: b"0" * 8, 1: b"1" * 8})
    checkpoint = build_decision(3, Checkpoint(Batch(3, NO_PEERS, {}), (recovered,)))
    abort = build_decision(4, Abort("", released=(Release(2, build_set(1), build_set(1)),)))

    assert compute_ledger(1, [checkpoint, abort]).batches == (
        Batch(2, build_set(0), {0: 10}, {0: b"0" * 8}),
    )


def test_sum_replaces_its_batches_and_keeps_voters_and_checksum():
    before = compute_ledger(1, CHECKPOINTS)
    later = build_decision(9, Abort(""), round_number=2, stored=(FIRST_SUM,))
    ledger = compute_ledger(1, [*CHECKPOINTS, later])

    assert (ledger.sum, ledger.batches, ledger.needed_heights) == (FIRST_SUM, (SECOND,), {3})
    assert (ledger.voters, ledger.checksum) == (before.voters, before.checksum)
    assert ledger.summed_voters == FIRST.voters


def test_sum_that_began_before_an_abort_is_void():
    abort = build_decision(4, Abort(""), stored=(FIRST_SUM,))
    ledger = compute_ledger(1, [*CHECKPOINTS, abort])

    assert not ledger.can_record(Sum(1, 1, 2, b"second"))
    assert ledger.can_record(Sum(1, 2, 2, b"second"))
    assert not ledger.can_record(Sum(1, 2, 3, b"too long"))
    assert not ledger.can_record(Sum(1, 2, 1, b"other"))


def test_summed_voters_are_unlisted_only_with_the_whole_sum():
    released = (Release(2, build_set(0, 1), FIRST.voters),)
    for drops_sum, expected_voters in ((False, [0, 1, 2, 3]), (True, [2, 3])):
        abort = Abort("", released=released, drops_sum=drops_sum)
        ledger = compute_ledger(1, [*CHECKPOINTS, build_decision(4, abort, stored=(FIRST_SUM,))])
        assert list(ledger.voters) == expected_voters


def test_codec_reset_keeps_only_the_sum():
    abort = build_decision(4, Abort(""), stored=(FIRST_SUM,), resets_codec=True)
    ledger = compute_ledger(1, [*CHECKPOINTS, abort])

    assert (ledger.voters, ledger.sum, ledger.needed_heights) == (FIRST.voters, FIRST_SUM, set())
