# clients4-2 and phones-8: the download of an announced task cost a training loop its votes

## clients4-2: no space for the file

- **Found by:** the last tester of the clients, a model, with a volume of 1 MiB.
- **Symptom:** `learn train` exited with `ENOSPC`.
- **Cause:** The fix of [clients-3](clients-3-task-file-fills-the-disk.md) covered only visits.
- **Fix:** The loop requests the file only with space for it and for the next checkpoint, and at least twice its size. It logs any `OSError`, and goes on.

## phones-8: a slow download

- **Found by:** a reviewer, a model, by reading. A developer, a model, reproduced the order of the requests with a peer in memory.
- **Symptom:** The loop fetched the whole file between two votes, and began again at offset 0 after an error. On a running phone, each part crosses the thin link.
- **Fix:** It downloads after its vote is acknowledged, while the round is undecided, and keeps the received parts. Between two rounds it continues for 2 s, so that fast rounds still complete a file.
- **Rejected:** A thread, which would compete with the next vote for the link. Only a time limit between rounds, which would leave the link idle during a round of a day.
- **Cost:** The distillation and the next vote can each wait for one part. The parts are in memory, so a restart loses them.

## Tests

The last three of `tests/learning/test_announced_task.py`.
