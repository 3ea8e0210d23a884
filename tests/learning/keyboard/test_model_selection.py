"""Selection, evaluation, prediction, rollback and export agree on one model and one baseline."""

from tallynet.learning.keyboard.learner import Keyboard
from tests.learning.keyboard.support import (
    create_keyboards,
    create_task,
    generate_text,
    run_rounds,
    suggest_words,
)


def test_phone_that_rejects_the_labels_suggests_the_elected_words(tmp_path):
    task = create_task(tmp_path, generate_text(0, 600, grammar_seed=1), probe_count=3000)
    texts = [generate_text(9, 300, grammar_seed=1)]
    texts += ["yeet\n" * 2 + generate_text(i, 120) for i in range(6)]
    keyboards = create_keyboards(tmp_path, task, texts)
    run_rounds(keyboards, 1)
    (restarted := Keyboard(task, tmp_path / "0.txt")).set_state(keyboards[0].get_state())
    assert restarted.label_round == 0
    assert suggest_words(restarted, "", prefix="ye") == ["yeet"]
    keyboards[1].roll_back()
    (tmp_path / "1.txt").write_text("")
    assert suggest_words(keyboards[1], "", prefix="ye") == []
