"""The accuracy of keyboards on real text, just before and just after a change of the task.

Usage: python -m benchmarks.task_change DIRECTORY [--seed N]
"""

import copy
import random
from pathlib import Path

import click
import numpy as np

from benchmarks.real_text.corpus import download_corpora, write_fleet
from benchmarks.real_text.voting import run_rounds
from tallynet.learning.keyboard.learner import Keyboard
from tallynet.learning.keyboard.private_text import read_private_text
from tallynet.learning.keyboard.task import build_task

SAMPLE_INTERVAL = 12  # every 12th phone is evaluated


@click.command()
@click.argument("directory", type=click.Path(path_type=Path))
@click.option("--seed", default=11)
def compare_tasks(directory: Path, seed: int) -> None:
    (texts := directory / f"seed-{seed}").mkdir(parents=True, exist_ok=True)
    phone_count = len(write_fleet(download_corpora(directory / "corpora"), texts, seed))
    lines = (texts / "public.txt").read_text("utf-8").split("\n")
    for name in ("first", "other"):
        sample = random.Random(f"{name} {seed}").sample(lines, len(lines) * 3 // 4)
        (texts / f"{name}.txt").write_text("\n".join(sample), "utf-8")
    first = build_task([texts / "first.txt"])
    successors = {
        "more public text": build_task([texts / "public.txt"]),
        "other public text": build_task([texts / "other.txt"]),
        "half the vocabulary": build_task([texts / "first.txt"], class_count=16_000),
    }
    paths = [texts / f"private-{index}.txt" for index in range(phone_count)]
    results = list(run_rounds(first, [read_private_text(first, path).voter for path in paths]))
    rows: dict[str, list[float]] = {}
    for index in range(0, phone_count, SAMPLE_INTERVAL):
        keyboard, test_path = Keyboard(first, paths[index]), texts / f"test-{index}.txt"
        keyboard.learn_rounds(None, results)
        rows.setdefault("before", []).append(keyboard.compare_models(test_path).model.top_1)
        for name, task in successors.items():
            migrated = Keyboard(first, paths[index])
            migrated.set_state(copy.deepcopy(keyboard.get_state()))
            migrated.change_task(task, len(results) + 1)
            baseline, model = migrated.compare_models(test_path)
            rows.setdefault(f"{name}, migrated", []).append(model.top_1)
            rows.setdefault(f"{name}, without labels", []).append(baseline.top_1)
    click.echo(f"{phone_count} phones voted for {len(results)} rounds. Mean top-1 on later text:")
    for name, values in rows.items():
        click.echo(f"{name:40}{np.mean(values):8.2%} ({len(values)} phones)")


if __name__ == "__main__":
    compare_tasks()
