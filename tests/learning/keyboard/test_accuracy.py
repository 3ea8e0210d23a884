"""The labels of a round have the mean accuracy of its voters, which the operator sees."""

import re
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest
from click.testing import CliRunner
from msgspec.structs import replace

from tallynet.cli.main import main
from tallynet.dashboard.page import render_page
from tallynet.dashboard.snapshot import SnapshotReader
from tallynet.learning import TrainingLoop
from tallynet.learning.keyboard.learner import Keyboard
from tallynet.learning.keyboard.neural import create_embedding_bridge
from tallynet.protocol.genesis import Genesis
from tests.cluster.support import wait_until
from tests.learning.keyboard.support import (
    create_keyboards,
    create_task,
    generate_text,
    run_rounds,
    write_file,
)
from tests.learning.support import get_settings


@pytest.fixture
def task(tmp_path):
    return create_task(tmp_path, generate_text(0, 600, grammar_seed=1), probe_count=3000)


def test_status_metrics_and_dashboard_show_the_mean_of_the_reporting_phones(
    tmp_path, task, create_running_cluster
):
    task = task.add_network({}, create_embedding_bridge(task.class_count))
    texts = [*(generate_text(seed, 150) for seed in range(4)), "w1 w2"]
    keyboards = create_keyboards(tmp_path, task, texts)
    cluster = create_running_cluster(5, **get_settings(task))
    clients = [peer.create_client() for peer in cluster.peers]
    loops = [
        TrainingLoop(keyboard, task, client, tmp_path / f"{index}.npz")
        for index, (keyboard, client) in enumerate(zip(keyboards, clients, strict=True))
    ]
    with ThreadPoolExecutor(5) as executor:
        list(executor.map(TrainingLoop.run_round, loops))
        assert clients[0].get_status().accuracy is None
        assert "tallynet_accuracy_ratio" not in clients[0].get_metrics()
        comparisons = [keyboard.compare_models() for keyboard in keyboards[:4]]
        list(executor.map(TrainingLoop.run_round, loops))

    (accuracy,) = {client.get_status().accuracy for client in clients}
    expected = np.mean([[*model[:2], *baseline[:2]] for baseline, model in comparisons], axis=0)
    actual = [accuracy.top_1, accuracy.top_3, accuracy.baseline_top_1, accuracy.baseline_top_3]
    assert actual == pytest.approx(expected, abs=1 / (task.class_count - 1))
    assert accuracy.round == 2 and accuracy.top_1 > accuracy.baseline_top_1

    sample = f'tallynet_accuracy_ratio{{model="baseline",top="3"}} {accuracy.baseline_top_3}'
    assert sample in clients[4].get_metrics()
    output = CliRunner().invoke(main, ["cluster", "status", str(cluster.directory)]).output
    assert f"round 2: top-1 {accuracy.top_1:.2%} ({accuracy.baseline_top_1:.2%} with no" in output

    reader = SnapshotReader(clients[4])
    row = rf"<th>2</th>\s*<td>{accuracy.top_1:.2%}</td>\s*<td>{accuracy.baseline_top_1:.2%}</td>"
    wait_until(
        lambda: reader.update_snapshot() or re.search(row, render_page(reader.last_snapshot, None))
    )


def test_report_survives_a_restart_and_ends_with_its_model_or_text(tmp_path, task):
    keyboards = create_keyboards(tmp_path, task, [generate_text(seed, 150) for seed in range(3)])
    (result,) = run_rounds(keyboards, 1)
    (restarted := Keyboard(task, tmp_path / "0.txt")).set_state(keyboards[0].get_state())
    report = restarted.create_vote(result)[-4:].tolist()
    assert report == keyboards[0].create_vote(result)[-4:].tolist() and min(report) > 0
    keyboards[1].roll_back()
    write_file(tmp_path, "2.txt", "")
    assert [keyboard.create_vote(result)[-4:].max() for keyboard in keyboards[1:]] == [-1, -1]


def test_printed_options_create_a_network_with_the_accuracy_probes(tmp_path, task):
    arguments = ["cluster", "init", str(tmp_path / "network"), "--peers=4"]
    result = CliRunner().invoke(main, [*arguments, "--accuracy-probes"])
    assert result.exit_code and "expected 4 to" in result.output
    assert CliRunner().invoke(main, arguments + task.format_init_options().split()).exit_code == 0
    genesis = Genesis.decode_record((tmp_path / "network" / "genesis.msgpack").read_bytes())
    defaults = {"cluster_version": 8, "requires_signed_reads": True, "expire_after_rounds": 3}
    expected = replace(task.create_settings(), **defaults)
    assert genesis.settings == expected
    assert genesis.settings.has_accuracy_probes
