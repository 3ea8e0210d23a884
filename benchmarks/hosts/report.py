"""Print the figures of each round and each fault of a merged history."""

import argparse
from collections import defaultdict
from pathlib import Path

import numpy as np

from benchmarks.hosts.history import Exchange, History, load_history


def format_distribution(values: list[float], scale: float = 1.0) -> str:
    if not values:
        return "none"
    median, percentile_99, maximum = np.percentile(values, [50, 99, 100]) / scale
    mean = np.mean(values) / scale
    return f"mean {mean:.1f}, p50 {median:.1f}, p99 {percentile_99:.1f}, max {maximum:.1f}"


def print_round(history: History, round_number: int, exchanges: list[Exchange]) -> None:
    record, submit_times = history.records[round_number], history.get_submit_times(round_number)
    first_time, last_time = min(submit_times.values()), max(submit_times.values())
    print(
        f"round {round_number} at {first_time - history.exchanges[0].request_time:.0f} s: "
        f"{len(record['participants'])} participants, submitted within "
        f"{last_time - first_time:.1f} s; aborts {record['aborted_attempts']}"
    )
    reply_times: dict[str, dict[int, float]] = defaultdict(dict)
    samples = defaultdict(list)
    for exchange in exchanges:
        if exchange.status == 200 and exchange.peer in submit_times:
            reply_times[exchange.operation].setdefault(exchange.peer, exchange.reply_time)
            if exchange.operation == "metrics":
                samples[exchange.peer].append(exchange)
    delays = [time - submit_times[peer] for peer, time in reply_times["vote"].items()]
    print(f"  acknowledgement after own submission, s: {format_distribution(delays)}")
    delays = [time - last_time for time in reply_times["labels"].values()]
    print(f"  labels after last submission, s: {format_distribution(delays)} ({len(delays)} peers)")
    # From before the vote until the labels. Counters restart with the process.
    pairs = [
        (s[0].body, s[1].body) for s in samples.values() if s[1:] and s[0].client == s[1].client
    ]
    for name, unit, scale in (
        ("sent_bytes", "KB", 1e3),
        ("received_bytes", "KB", 1e3),
        ("cpu_seconds", "ms", 1e-3),
    ):
        differences = [after[name] - before[name] for before, after in pairs]
        print(f"  {name}, {unit}: {format_distribution(differences, scale)}")
    print(f"  connections: {format_distribution([after['connections'] for _, after in pairs])}")


def print_totals(history: History) -> None:
    """Counters at the start of consecutive rounds include relaying and background work."""
    samples: dict[int, dict[tuple[str, int], dict]] = defaultdict(dict)
    metrics = history.select_replies("metrics")
    for exchange in metrics:
        samples[exchange.round].setdefault((exchange.client, exchange.peer), exchange.body)
    for round_number in history.records:
        before, after = samples[round_number], samples[round_number + 1]
        for name in ("sent_bytes", "received_bytes"):
            differences = [after[key][name] - before[key][name] for key in after if key in before]
            distribution = format_distribution(differences, 1e3)
            print(f"round {round_number} until the next, {name}, KB: {distribution}")


def print_faults(history: History) -> None:
    """Print one line for each change of the number of faulty peers, with the next final round."""
    origin = history.exchanges[0].request_time
    edges: dict[tuple[int, str], int] = defaultdict(int)
    for fault in history.faults:
        for edge, time in (("begins", fault.begin_time), ("ends", fault.end_time)):
            if np.isfinite(time):
                edges[round(time - origin), f"{fault.kind} {edge}"] += 1
    for (time, edge), peer_count in sorted(edges.items()):
        print(f"{time:5} s: {edge} for {peer_count} peers")
    previous_time = origin
    for round_number, record in history.records.items():
        time = history.final_times[round_number]
        print(
            f"{time - origin:7.1f} s (+{time - previous_time:4.1f}): round {round_number} is final "
            f"with {len(record['participants'])} participants",
            *(f"; abort: {entry['reason']}" for entry in record["aborted_attempts"]),
        )
        previous_time = time


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("history_directory", type=Path)
    parser.add_argument("--rounds", action="store_true", help="also print each round's figures")
    options = parser.parse_args()
    merged_history = load_history(options.history_directory)
    print_faults(merged_history)
    all_metrics = [exchange.body for exchange in merged_history.select_replies("metrics")]
    print("connections:", format_distribution([sample["connections"] for sample in all_metrics]))
    print("resident MB:", format_distribution([s["resident_bytes"] for s in all_metrics], 1e6))
    if options.rounds:
        for number in merged_history.records:
            round_exchanges = [e for e in merged_history.exchanges if e.round == number]
            load_exchanges = [e for e in round_exchanges if e.client.startswith("load")]
            print_round(merged_history, number, load_exchanges)
        print_totals(merged_history)
