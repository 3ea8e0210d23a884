"""The figures of a sleeping fleet, from its history."""

from bisect import bisect
from collections import defaultdict

import numpy as np

from benchmarks.harness.checks.sleeping import find_label_times
from benchmarks.harness.figures import Summary, format_figures, summarize_values
from benchmarks.harness.history import Event, Exchange, History
from benchmarks.harness.sleeping.fleet import MIN_SESSION_SECONDS, compute_required_round_count
from benchmarks.harness.workload import compute_quorum

BYTE_FIELDS = ("sent_bytes", "received_bytes")


def group_votes(history: History) -> list[tuple[Event, list[Exchange]]]:
    """Return each session with its vote requests."""
    sessions = defaultdict(list)
    for session in history.events["session"]:
        sessions[session["peer"]].append((session, []))
    for vote in (exchange for exchange in history.exchanges if exchange.operation == "vote"):
        entries = sessions[vote.peer]
        index = bisect(entries, vote.request_time, key=lambda entry: entry[0]["start_time"]) - 1
        if index >= 0 and vote.request_time <= entries[index][0]["end_time"]:
            entries[index][1].append(vote)
    return [entry for entries in sessions.values() for entry in entries]


def find_quorum_times(history: History, sessions: list[tuple[Event, list[Exchange]]]) -> dict:
    """Return, by round, the submit time of the vote that completes the quorum.

    A vote counts from its first PUT in the session that got its first acknowledgement. A vote
    without an acknowledgement counts from its first PUT, if it is in the tally.
    """
    times = defaultdict(dict)
    for _, votes in sessions:
        for reply in (vote for vote in votes if vote.status == 200):
            first = next(v for v in votes if (v.round, v.variant) == (reply.round, reply.variant))
            times[reply.round].setdefault(reply.peer, first.request_time)
    quorum = compute_quorum(history.workload.peer_count)
    merged = {n: sorted((first | times[n]).values()) for n, first in history.submit_times.items()}
    return {number: row[quorum - 1] for number, row in merged.items() if len(row) >= quorum}


def summarize_visits(sessions: list[tuple[Event, list[Exchange]]]) -> Summary:
    """Summarize the visits that ended within the schedule.

    An acknowledged visit is a `repeat` if the device already had an acknowledgement in that round,
    and otherwise `new`. Visits refused with `already_voted`, which follows a wipe, are omitted.
    """
    groups, acknowledged_slots = {"new": [], "repeat": [], "unacknowledged": []}, set()
    for session, votes in sessions:
        is_refused = any(vote.body.get("code") == "already_voted" for vote in votes)
        if not session["is_visit"] or not session["ending"] or is_refused:
            continue
        if reply := next((vote for vote in votes if vote.status == 200), None):
            name = "repeat" if (reply.peer, reply.round) in acknowledged_slots else "new"
            acknowledged_slots.add((reply.peer, reply.round))
            seconds = reply.reply_time - session["start_time"]
            groups[name].append(session | {"acknowledgement_seconds": seconds})
        else:
            groups["unacknowledged"].append(session)
    return {
        name: {"count": len(visits)}
        | {
            field: summarize_values(visit[field] for visit in visits if field in visit)
            for field in (*BYTE_FIELDS, "acknowledgement_seconds")
        }
        for name, visits in groups.items()
    }


def summarize_traffic(sessions: list[Event]) -> Summary:
    """Return the IP bytes per minute online, of the devices that ran for a whole session."""
    totals: defaultdict[int, np.ndarray] = defaultdict(lambda: np.zeros(3))
    for session in sessions:
        seconds = session["end_time"] - session["start_time"]
        totals[session["peer"]] += [seconds, *(session[field] for field in BYTE_FIELDS)]
    rows = [row for row in totals.values() if row[0] >= MIN_SESSION_SECONDS]
    seconds, *columns = np.reshape(rows, (-1, 3)).T
    return {
        field: summarize_values(60 * column / seconds)
        for field, column in zip(BYTE_FIELDS, columns, strict=True)
    }


def summarize_fleet(history: History) -> Summary:
    workload, (schedule,) = history.workload, history.events["schedule"]
    fleet, sessions, start_time = workload.fleet, history.events["session"], schedule["time"]
    ideal_times, votes = workload.compute_ideal_final_times(), group_votes(history)
    label_times, quorum_times = find_label_times(history), find_quorum_times(history, votes)
    records = [record for number, record in history.records.items() if number in label_times]
    participants = [peer for record in records for peer in record["participants"]]
    counts = np.bincount(np.array(participants, int), minlength=workload.peer_count)
    intervals = [(s["start_time"] - start_time, s["end_time"] - start_time) for s in sessions]
    genesis_seconds = round(start_time - schedule["genesis_start_time"], 3)
    return {
        "final_times": [round(time, 1) for _, time in sorted(label_times.items())],
        "ideal_final_times": [round(time, 1) for time in ideal_times],
        "required_round_count": compute_required_round_count(len(ideal_times)),
        "genesis_seconds": genesis_seconds if schedule["is_ready"] else None,
        "quorum_to_labels_seconds": summarize_values(
            start_time + label_times[number] - quorum_times[number]
            for number in label_times.keys() & quorum_times.keys()
        ),
        "abort_count": sum(len(record["aborted_attempts"]) for record in history.records.values()),
        "visits": summarize_visits(votes),
        "bytes_per_online_minute": {
            role: summarize_traffic([s for s in sessions if fleet.devices[s["peer"]].role == role])
            for role in ("inbound", "always_on")
        },
        "participation": {
            cohort: round(counts[np.array(workload.cohorts) == cohort].mean() / len(records), 3)
            for cohort in (sorted(set(workload.cohorts)) if records else ())
        },
        "online_count": fleet.count_online(intervals),
        "unclean_sigterm_count": sum(
            session["ending"] == "sigterm" and session["exit_status"] != 0 for session in sessions
        ),
        "max_start_delay_seconds": round(max((s["start_delay"] for s in sessions), default=0), 3),
    }


def _format_bytes(figures: Summary) -> str:
    sent, received = (format_figures(figures[field], "mean/max", 1e3, 0) for field in BYTE_FIELDS)
    return f"KB, mean/max: {sent} sent, {received} received"


def format_fleet(summary: Summary) -> list[str]:
    lines = [
        f"{len(summary['final_times'])} rounds, of {summary['required_round_count']} required, "
        f"were final at {summary['final_times']} s; {summary['abort_count']} aborts",
        f"the ideal server's were final at {summary['ideal_final_times']} s",
        "from the quorum to the labels, p50/max: "
        f"{format_figures(summary['quorum_to_labels_seconds'], 'p50/max')} s",
        f"online, min/mean/max: {format_figures(summary['online_count'], 'min/mean/max', 1, 0)}",
        f"participation: {', '.join(f'{n} {v:.0%}' for n, v in summary['participation'].items())}",
    ]
    for name, group in summary["visits"].items():
        seconds = format_figures(group["acknowledgement_seconds"], "p50/p99")
        lines.append(
            f"{group['count']} {name} visits; {_format_bytes(group)}; 200 after {seconds} s"
        )
    rates = summary["bytes_per_online_minute"].items()
    return lines + [f"{role}, per minute online; {_format_bytes(row)}" for role, row in rates]
