"""Label voting and its baselines on real text: `python -m benchmarks.real_text compare DIRECTORY`.

Every intermediate result is a file in DIRECTORY, so an interrupted run resumes.
"""

import functools
import os
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

os.environ["OMP_NUM_THREADS"] = "1"  # before NumPy and PyTorch load; the workers use the cores

import click

from benchmarks.real_text.corpus import download_corpora
from benchmarks.real_text.evaluation import measure_phone
from benchmarks.real_text.fitting import write_coefficients
from benchmarks.real_text.fleet import Fleet
from benchmarks.real_text.methods import (
    SAMPLE_INTERVAL,
    get_label_log,
    get_network,
    measure_label_bytes,
)
from benchmarks.real_text.network_run import replay_votes, run_learners
from benchmarks.real_text.report import Results, write_report

TUNING_SEED = 1

directory_argument = click.argument("directory", type=click.Path(path_type=Path, resolve_path=True))
workers_option = click.option("--workers", "worker_count", default=os.cpu_count())


@click.group(help=__doc__)
def main() -> None:
    pass


@main.command("compare")
@directory_argument
@workers_option
@click.option("--seed", "seeds", multiple=True, default=(11, 12, 13), help="Repeatable.")
@click.option("--learners", "peer_count", default=100, help="Real ones, of 400 MB; 0 runs no peer.")
def compare_methods(
    directory: Path, worker_count: int, seeds: tuple[int, ...], peer_count: int
) -> None:
    """Download the text, run every method, and write DIRECTORY/report.html and report.json."""
    fleets = [Fleet(directory / f"seed-{seed}") for seed in seeds]
    corpora = download_corpora(directory / "nltk")
    networks = [(fleet, name) for name in ("fedadam", "distilled") for fleet in fleets]
    networks.append((fleets[0], "quantized"))
    results = Results()
    with ProcessPoolExecutor(worker_count) as pool:
        click.echo("pretraining and voting", err=True)
        list(pool.map(_prepare_fleet, fleets, [corpora] * len(seeds), seeds))
        results.byte_counts["labels"] = [measure_label_bytes(fleets[0])]
        click.echo("training the shared networks", err=True)
        list(pool.map(get_network, *zip(*networks, strict=True)))
        get_network(fleets[0], "bridge", pool)
        networks.append((fleets[0], "bridge"))
        for fleet, name in [*((fleet, "labels") for fleet in fleets), *networks]:
            click.echo(f"measuring {name} in {fleet.directory.name}", err=True)
            indices = range(0, len(fleet.phones), 1 if name == "labels" else SAMPLE_INTERVAL)
            phones = pool.map(functools.partial(measure_phone, fleet, name), indices)
            results.add_phones(fleet, dict(zip(indices, phones, strict=True)))
            if name != "labels":
                results.byte_counts.setdefault(name, []).append(get_network(fleet, name)[1])
    click.echo("running real peers", err=True)
    runs = {
        f"real-peers-{peer_count}": functools.partial(run_learners, fleets[0], peer_count),
        "real-peers-all": functools.partial(replay_votes, fleets[0]),
    }
    traffic = [fleets[0].get_arrays(*run) for run in runs.items() if peer_count]
    write_report(results, traffic, directory)
    click.echo(f"Report: {directory / 'report.html'}")


@main.command("fit")
@directory_argument
@workers_option
def fit_predictor(directory: Path, worker_count: int) -> None:
    """Fit the product's coefficients.json, on a seed that `compare` does not report."""
    fleet = Fleet(directory / f"seed-{TUNING_SEED}")
    _prepare_fleet(fleet, download_corpora(directory / "nltk"), TUNING_SEED)
    with ProcessPoolExecutor(worker_count) as pool:
        write_coefficients(fleet, pool)


def _prepare_fleet(fleet: Fleet, corpora: Path, seed: int) -> None:
    fleet.create_files(corpora, seed)
    for name in ("voting", "placebo"):
        get_label_log(fleet, name)


if __name__ == "__main__":
    main()
