"""The wrong behavior of each seeded bug, as a wrapper of the function at its fault point."""

import math
from unittest import mock

import numpy as np
from msgspec.structs import replace

from tallynet.consensus.messages import Prepare
from tallynet.consensus.peer_set import NO_PEERS, PeerSet
from tallynet.consensus.quorum import AcceptorStatus, compute_fraction
from tallynet.protocol.interface import VoteResult, VoteState
from tallynet.protocol.placement.task_graph import TaskKind
from tallynet.protocol.records.cell_log import is_id_of_vote
from tests.simulation.fault_points import Altered


def skip_fsync(original, role, *arguments):
    disk = role._disk

    def call_at_once(callback):
        disk.request_sync()
        callback()

    with mock.patch.object(role, "_disk", Altered(disk, call_after_sync=call_at_once)):
        return original(role, *arguments)


def acknowledge_before_fsync(original, voter, vote):
    result = original(voter, vote)
    if not voter.is_listed and is_id_of_vote(voter.admitted_id, vote.digest):
        return VoteResult(VoteState.ACKNOWLEDGED, voter._epoch.attempt)
    return result


def acknowledge_any_saved_vector(original, voter, vote):
    result = original(voter, vote)
    is_synced = voter._is_admission_synced and voter._synced_digest == vote.digest
    if not voter.is_listed and voter.admitted_id and is_synced:
        return VoteResult(VoteState.ACKNOWLEDGED, voter._epoch.attempt)
    return result


def take_proposed_for_committed(original, leader):
    admissions, is_closed = original(leader)
    if is_closed or leader._log.proposed is None:
        return admissions, is_closed
    return leader._log.proposed.admissions, False


def require_only_the_slices(original, tracker, voter):
    cell = Altered(tracker._cell, required_fragment_count=tracker._cell.slice_count)
    with mock.patch.object(tracker, "_cell", cell):
        return original(tracker, voter)


def apply_entry_after_close(original, state, entry):
    state.is_closed = False
    return original(state, entry)


def propose_entry_after_close(original, leader, *arguments, **keywords):
    state = leader._log.proposed
    if not (state and state.is_closed and leader._tracker.durable.keys() - state.admissions):
        return original(leader, *arguments, **keywords)
    admission_count, state.is_closed = len(state.admissions), False
    original(leader, *arguments, **keywords)
    state.is_closed |= len(state.admissions) == admission_count
    return None


def merge_first_input_twice(original, kind, inputs, *arguments):
    if kind is TaskKind.MERGE:
        sources = [inputs[0], *inputs[:-1]]
        pairs = zip(inputs, sources, strict=True)
        inputs = [Altered(item, tally=source.tally) for item, source in pairs]
    return original(kind, inputs, *arguments)


def combine_with_settings(**values):
    def combine_inputs(original, kind, inputs, settings, *arguments):
        return original(kind, inputs, Altered(settings, **values), *arguments)

    return combine_inputs


def lower_quorum(original, registry, settings):
    return max(1, original(registry, settings) - 1)


def count_only_acceptors(_, registry, settings):
    return compute_fraction(len(registry.acceptors), settings.quorum_percent)


def keep_one_acceptor(original, settings, acceptors):
    return original(settings, PeerSet.from_indices(list(acceptors)[:1]))


def take_decided_for_final(original, view, *arguments, **keywords):
    finality = Altered(view._finality, last_final_round=view._history.last_final_round)
    with mock.patch.object(view, "_finality", finality):
        return original(view, *arguments, **keywords)


def take_vote_of_later_round(original, requests, round_number, *arguments):
    if requests._finality.state.is_final:
        round_number = min(round_number, requests._history.epoch.round_number)
    return original(requests, round_number, *arguments)


def ignore_cohort_minimum(original, registry, vote_count, count_cohort_votes, settings):
    altered = Altered(settings, cohort_minimum_percent=0)
    return original(registry, vote_count, count_cohort_votes, altered)


def ignore_undetected_rollback(_, member_count, restarted_count=0, rollback_tolerance=1):
    return (member_count + 1) // 2 + min(restarted_count, rollback_tolerance)


def ignore_restarts(original, member_count, _restarted_count=0, rollback_tolerance=1):
    return original(member_count, 0, rollback_tolerance)


def ignore_wipes(original, rule, responders, unreachable):
    return original(rule, Altered(responders, wiped=NO_PEERS), unreachable)


def trust_empty_disk(original, freshness, *arguments, **keywords):
    original(freshness, *arguments, **keywords)
    if freshness._wiped_height == math.inf:
        freshness._wiped_height = 0


def become_fresh_early(original, freshness, height):
    is_early = height == freshness._undecided_height
    return AcceptorStatus.FRESH if is_early else original(freshness, height)


def confirm_without_poll(original, proposer, *arguments):
    original(proposer, *arguments)
    if (height := proposer._epoch.height) > 1:
        proposer._prover.requests.send_replies(2**62, height, height, NO_PEERS)


def forget_promises(original, leader, reply):
    with mock.patch.object(leader, "_promises", leader._promises):
        original(leader, reply)


def drop_accepted_logs(original, proposer, message):
    original(proposer, replace(message, reply=replace(message.reply, log_ids=(), newer_logs=())))


def accept_lower_ballot(original, state, request, responder):
    if request.ballot < state.promised and not isinstance(request, Prepare):
        state = type(state)(request.ballot, state.log)
    return original(state, request, responder)


def clear_last_probe(original, vector, *arguments):
    return original(np.append(vector[:-1], np.int32(0)), *arguments)


def return_ping(original, detector, sender, ping):
    detector.send_ping(sender)
    original(detector, sender, ping)


def never_repeat(original, request, peer, key=None, *arguments, **keywords):
    if is_due := original(request, peer, key, *arguments, **keywords):
        request._transmissions[key] = request._transmissions[key]._replace(repeat_time=math.inf)
    return is_due


def reuse_inventory_of_round(original, reporter, start_voter):
    epoch, (height, *rest) = reporter._history.epoch, reporter._window
    if height >= epoch.round_height:
        reporter._window = (epoch.height, *rest)
    return original(reporter, start_voter)


def delete_unnamed_sums(original, sequence, decisions):
    original(sequence, decisions)
    if not decisions[-1].stored:
        store, round_number = sequence._blobs.store, sequence._history.epoch.round_number
        store.delete_blobs(round_number, store.list_indices(round_number))


def keep_sums_across_aborts(original, round_number, _attempt, *rows):
    return original(round_number, 1, *rows)


def ignore_recovered_batch(original, builder, ledger):
    return original(builder, Altered(ledger, has_recovered_batch=False))


def hide_recovered_batch(original, *arguments):
    return Altered(original(*arguments), has_recovered_batch=False)
