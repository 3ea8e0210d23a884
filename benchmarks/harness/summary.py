"""The figures of a run, from its history."""

import math
from collections import Counter, defaultdict
from typing import NamedTuple

import numpy as np

from benchmarks.harness.checks.votes import is_counted, is_offline_in_abort
from benchmarks.harness.figures import Summary, compute_quantiles, format_figures, summarize_values
from benchmarks.harness.history import Exchange, History
from benchmarks.harness.sleeping.summary import format_fleet, summarize_fleet


class RoundTimes(NamedTuple):
    start_times: dict[int, float]  # by host
    due_times: np.ndarray  # of each peer's submit
    last_submit_time: float
    final_time: float
    submit_times: dict[int, float]  # this and the following: by peer
    acknowledgement_times: dict[int, float]
    label_times: dict[int, float]


def collect_round_times(history: History, number: int, exchanges: list[Exchange]) -> RoundTimes:
    """Times are those of the undisturbed peers or, if there is none, of all that have labels."""
    events, offsets = history.rounds[number], history.workload.get_submit_times(number)
    start_times = {event["host"]: event["start_time"] for event in events}
    start_time, end_time = min(start_times.values()), max(event["time"] for event in events)
    label_times, submit_times, acknowledgement_times = {}, {}, {}
    for exchange in exchanges:
        if exchange.operation == "labels" and exchange.status == 200:
            if exchange.reply_time <= end_time:
                label_times.setdefault(exchange.peer, exchange.reply_time)
        elif exchange.operation == "vote" and exchange.request_time >= start_time:
            submit_times.setdefault(exchange.peer, exchange.request_time)
            if exchange.status == 200:
                acknowledgement_times.setdefault(exchange.peer, exchange.reply_time)
    peers = label_times.keys() & history.find_undisturbed_peers(number) or label_times.keys()
    host_starts = [start_times.get(host, math.nan) for host in range(history.run.host_count)]
    due_times = np.resize(host_starts, len(offsets)) + offsets
    final_time = min(label_times.values(), default=math.inf)
    last_submit_time = max(due_times[due_times <= final_time], default=start_time)
    timed = (
        {peer: times[peer] for peer in peers & times.keys()}
        for times in (submit_times, acknowledgement_times, label_times)
    )
    return RoundTimes(start_times, due_times, last_submit_time, final_time, *timed)


def summarize_times(history: History, number: int, exchanges: list[Exchange]) -> Summary:
    round_ = collect_round_times(history, number, exchanges)
    start_time, last_submit_time = min(round_.start_times.values()), round_.last_submit_time
    submit_times, acknowledgement_times = round_.submit_times, round_.acknowledgement_times
    times = np.array(list(round_.label_times.values()))
    heals = [f.end_time for f in history.faults if f.kind == "cut_off"]
    heal_time = max((t for t in heals if last_submit_time < t < round_.final_time), default=None)
    return {
        "timed_peer_count": len(times),
        "after_start_seconds": summarize_values(times - start_time),
        "after_submit_seconds": summarize_values(times - last_submit_time),
        "after_submit_quantiles": compute_quantiles(times - last_submit_time),
        "after_heal_seconds": summarize_values(times - heal_time if heal_time else ()),
        "acknowledgement_seconds": summarize_values(
            acknowledgement_times[peer] - submit_times[peer] for peer in acknowledgement_times
        ),
        "submit_delay_seconds": summarize_values(
            submit_times[peer] - round_.due_times[peer] for peer in acknowledgement_times
        ),
        "host_skew_seconds": round(max(round_.start_times.values()) - start_time, 3),
    }


def summarize_usage(history: History, window: int | str) -> Summary:
    """Usage runs from a round's start to the next one's, so deferred work counts."""
    columns: defaultdict[str, dict[int, int]] = defaultdict(dict)
    events = [event for event in history.events["usage"] if event["window"] == window]
    host_peaks: Counter[str] = Counter()
    for event in events:
        host_peaks |= Counter(event["host"])
        peers = range(event["first_peer"], history.workload.peer_count, history.run.host_count)
        for name, values in event["columns"].items():
            columns[name].update(zip(peers, values, strict=True))
    start_time = min((event["start_time"] for event in events), default=0)
    statuses = (e for e in history.select_replies("status") if e.request_time < start_time)
    proposer = next((e.body["proposer"] for e in reversed(list(statuses))), None)
    summary = {"window_seconds": round(events[0]["time"] - start_time, 3)} if events else {}
    for name, values in columns.items():
        worst = {"worst_peer": max(values, key=values.__getitem__)}
        summary[name] = summarize_values(values.values()) | worst
        if name.endswith("_bytes"):
            links = history.workload.links
            slowest = min(link.uplink_kbps for link in links)
            thin = [value for peer, value in values.items() if links[peer].uplink_kbps == slowest]
            summary[name] |= {
                "proposer": values.get(proposer),
                "thin_mean": round(np.mean(thin or 0)),
            }
    return summary | {"host_peaks": dict(host_peaks)}


def count_coverage(history: History) -> Summary:
    """Return how often the history exercises the rules."""
    aborted_votes = {
        (vote.round, vote.peer, vote.variant): is_counted(history, vote)
        for vote in history.select_replies("vote")
        if vote.body["attempt"] < history.records.get(vote.round, {}).get("attempt", 0)
    }
    offline_votes = {
        (vote.round, vote.peer)
        for vote in history.select_replies("vote")
        if is_offline_in_abort(history, vote) and is_counted(history, vote)
    }
    slots, injections = history.submissions.values(), history.events["injection"]
    return {
        "requests": len(history.exchanges),
        "faults": sum(not event["is_skipped"] for event in injections),
        "skipped_faults": sum(event["is_skipped"] for event in injections),
        "training_steps": len(history.events["training"]),
        "slots_with_two_vectors": sum(len({e.variant for e in slot}) > 1 for slot in slots),
        "votes_in_aborted_attempts": len(aborted_votes),
        "recovered_votes": sum(aborted_votes.values()),
        "recovered_offline_votes": len(offline_votes),
        "damage_reports": len(history.events["damage_report"]),
        "tally_reads": len(history.select_replies("tally")),
        **Counter(exchange.body["code"] for exchange in history.select_replies("vote", 409)),
    }


def build_summary(history: History) -> Summary:
    exchanges, workload = defaultdict(list), history.workload
    for exchange in history.exchanges:
        exchanges[exchange.round].append(exchange)
    rounds = [
        {
            "round": number,
            "participant_count": len(history.records.get(number, {}).get("participants", ())),
            "abort_count": len(history.records.get(number, {}).get("aborted_attempts", ())),
            **summarize_times(history, number, exchanges[number]),
            **summarize_usage(history, number),
        }
        for number in history.rounds
        if not workload.fleet
    ]
    ready, emulators = history.events["ready"], [e["emulator"] for e in history.events["end"]]
    tallies = history.select_replies("tally")
    return {
        "workload": history.run.workload,
        "peer_count": history.run.peer_count,
        "seed": history.run.seed,
        "parameters": history.run.parameters,
        "vote_bytes": workload.probe_count * (workload.class_count - 1).bit_length() / 8,
        "emulator": next(iter(emulators), None),
        "startup_seconds": round(max((e["time"] - e["start_time"] for e in ready), default=0), 3),
        "startup": summarize_usage(history, 0),
        "rounds": rounds,
        "idle": summarize_usage(history, "idle"),
        "full_tally_seconds": [
            e.duration for e in tallies if e.stop - e.start == workload.probe_count
        ],
        "coverage": count_coverage(history),
    } | ({"fleet": summarize_fleet(history)} if workload.fleet else {})


def _format_rounds(summary: Summary) -> list[str]:
    vote_bytes = summary["vote_bytes"]
    columns = [  # title, field, figures, unit, decimals
        ("after submit s", "after_submit_seconds", "p50/p99/max", 1, 2),
        ("after heal s", "after_heal_seconds", "p99", 1, 1),
        ("ack s", "acknowledgement_seconds", "p50/p99", 1, 2),
        ("sent V", "sent_bytes", "mean/max/proposer", vote_bytes, 2),
        ("received V", "received_bytes", "max/proposer", vote_bytes, 1),
        ("CPU ms", "cpu_ms", "mean/max", 1, 0),
        ("peak PSS MB", "peak_pss_kb", "mean/max", 1e3, 0),
        ("peak files", "peak_file_descriptors", "max", 1, 0),
        ("connections", "connections", "mean/max", 1, 0),
        ("host %", "host_peaks", "cpu_percent/memory_percent", 1, 0),
    ]
    entries = [{"round": "start", **summary["startup"]}, *summary["rounds"]]
    columns = [column for column in columns if any(entry.get(column[1]) for entry in entries)]
    names = "round", "participant_count", "abort_count"
    table = [
        ["round", "voters", "aborts", *(column[0] for column in columns)],
        ["", "", "", *(column[2].replace("_percent", "") for column in columns)],
    ]
    for entry in entries:
        figures = (format_figures(entry.get(column[1], {}), *column[2:]) for column in columns)
        table.append([*(str(entry.get(name, "")) for name in names), *figures])
    widths = [max(map(len, column)) for column in zip(*table, strict=True)]
    return ["  ".join(map(str.rjust, row, widths)) for row in table]


def format_summary(summary: Summary) -> str:
    vote_bytes = summary["vote_bytes"]
    lines = format_fleet(summary["fleet"]) if "fleet" in summary else _format_rounds(summary)
    kind = "IP bytes" if summary["emulator"] else "TCP payload"
    lines.append(f"V is {vote_bytes:,.0f} bytes ({kind}); ready in {summary['startup_seconds']} s")
    lines.append(", ".join(f"{count} {name}" for name, count in summary["coverage"].items()))
    if summary["emulator"] and not summary["emulator"]["is_valid"]:
        lines.append("The emulator was OVERLOADED: the checks hold, but the times are too long.")
    if late := [entry["round"] for entry in summary["rounds"] if entry["host_skew_seconds"] > 1]:
        lines.append(f"Some hosts began rounds {late[:10]} over 1 s after others.")
    return "\n".join(lines)
