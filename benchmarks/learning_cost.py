"""CPU time and memory of the count model on Linux: private fit, vote, distill and prediction."""

import subprocess
import sys
import tempfile
import time
from pathlib import Path

import click
import numpy as np

from tallynet.learning.count_model import CountModel
from tallynet.learning.next_word import Examples
from tallynet.learning.synthetic import CLASS_COUNT, SyntheticCorpus
from tallynet.tally.histogram import count_votes

ROUND_COUNT = 10
ROUND_NUMBERS = range(1, ROUND_COUNT + 1)


def read_memory_megabytes(field: str) -> float:
    lines = Path("/proc/self/status").read_text().splitlines()
    return next(int(line.split()[1]) for line in lines if line.startswith(field)) * 1024 / 1e6


def measure_phone(path: Path) -> None:
    """Run in a new process, whose heap holds no memory that the generator has freed."""
    initial_megabytes = read_memory_megabytes("VmRSS")
    data = np.load(path)
    examples = Examples(data["contexts"], data["targets"])
    model = CountModel(CLASS_COUNT, examples)
    start_time = time.process_time()
    for round_number in ROUND_NUMBERS:
        probes = data[f"probes_{round_number}"]
        model.set_examples(examples)
        model.predict_vote(probes)
        model.distill_labels(probes, data[f"labels_{round_number}"])
        model.predict_words(examples.contexts[:1])
    seconds = (time.process_time() - start_time) / ROUND_COUNT
    megabytes = read_memory_megabytes("VmHWM") - initial_megabytes
    click.echo(
        f"{len(examples.targets)} examples: {seconds:.3f} core-s a round, {megabytes:.1f} MB"
    )


@click.command()
@click.option("--seed", default=11)
@click.option("--rotation-percent", default=0)
@click.option("--phone-data", type=Path, hidden=True)
def main(seed: int, rotation_percent: int, phone_data: Path | None) -> None:
    """Measure the median and the largest of 1,000 phones."""
    if phone_data is not None:
        measure_phone(phone_data)
        return
    corpus = SyntheticCorpus(seed)
    fleet = [corpus.generate_private_examples(index) for index in range(1000)]
    task = corpus.create_task(len(fleet), ROUND_COUNT, rotation_percent)
    models = [CountModel(CLASS_COUNT, examples) for examples in fleet]
    rounds = {}
    for round_number in ROUND_NUMBERS:
        if round_number == 1 or rotation_percent:
            probes = task.select_probes(round_number)
            votes = np.stack([model.predict_vote(probes) for model in models])
            labels = count_votes(votes, 0).compute_labels()
        rounds |= {f"probes_{round_number}": probes, f"labels_{round_number}": labels}
    fleet.sort(key=lambda examples: len(examples.targets))
    with tempfile.TemporaryDirectory() as directory:
        path = Path(directory, "phone.npz")
        for examples in (fleet[len(fleet) // 2], fleet[-1]):
            np.savez(path, **rounds, **examples._asdict())
            subprocess.run([sys.executable, __file__, "--phone-data", path], check=True)


if __name__ == "__main__":
    main()
