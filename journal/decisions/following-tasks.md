# Learners convert their labels at a task change

- **Problem:** A checkpoint named one task digest, and refused any other. A new vocabulary therefore threw away what a phone had learned.
- **Decision:** A `MigratingLearner` has `decode_task` and `change_task`. The keyboard maps each label's classes through the words, and drops a label whose word or context is gone.
  The task's file is stored beside the checkpoint, before the checkpoint names it. Only the learner reports readiness, and only after it has decoded the file.
- **Result:** `python -m benchmarks.task_change`, seed 11, one run: 537 phones of real text vote for 20 rounds on a task built from three quarters of the public text. Mean top-1 of 45 count models on their later text:

  | | converted | the same task without labels |
  | --- | --- | --- |
  | before the change | 16.83% | |
  | all the public text | 16.95% | 15.57% |
  | another three quarters | 16.86% | 15.35% |
  | half the vocabulary | 16.67% | 15.39% |

  So the labels' gain of about 1.4 points survives. A task that drops words does lose accuracy, 0.16 points here, and no conversion could prevent that.
- **The schedule keeps absolute round numbers.** To the first round of a task, the previous one is a round without labels, which the schedule already handles. Numbering each task from 1 would have needed that first round in every certificate, for a phone that skips rounds.
- **The spelling trie is the exception.** It restarts only every 100 rounds, so words could not be spelled for up to 99 rounds after a change. It now also restarts in a task's first round. A phone knows that round only if it has seen the one before;
  otherwise it abstains until the next restart, as after any gap.
- **Networks are trained again, not mapped.** Their weights are a function of the task's initial ones and the private text. A bridge's merged rows are differences from the old initial weights, so they are dropped; I did not measure that loss.
  In the unit test, the small neural model lost 0.6 points against a task with unrelated added text; its rows start at other random values.
- **Java stored only hashes of contexts,** which cannot be converted. Each label now also stores its context, in 8 more bytes.
- **A running phone stores no task file.** Its API passes the parts through, and the learner checks the file's digest and then the task's. A visiting phone stores the download, since a visit can be shorter than it.
- **What got worse:** `learn visit` used to refuse a wrong task from the genesis alone. A new phone may now rightly have a later task, so that refusal needs a visit. It still writes no checkpoint and sends no vote.
- **Wrong guess:** I expected the training loop to read the task from the status. The status has only the open round's, while a learner that is behind must stop at the boundary, so it derives the periods from the orders.
