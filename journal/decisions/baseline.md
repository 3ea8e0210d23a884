# The baseline

**The baseline is commit `d6ff1d6`.** Speed work is measured against it. It was the first commit
checked against all of the conditions below, and it met them; earlier commits were not checked.

## What holds on it

Checked in a separate clone with its own environment, one run each. The harness runs used seed 3 on
a busy machine, so their times are not reported; the run at 1,000 peers used seed 5 on an idle one.

| check | result |
| --- | --- |
| `random_votes` at 1, 2, 3, 5 and 40 peers | pass; every vote counted, no abort |
| `keyboard` at 200 and 1,000 peers | pass; every vote counted, no abort |
| `mass_dropout` at 100 peers | pass; 100, 94 and 70 participants, no abort |
| `partition_heal` at 100 peers | pass; 70, 100, 94 and 100 participants, no abort |
| `pytest tests/tally` | 860 pass |
| `tallynet demo`, installed from a wheel and from a `git+file` URL | both finish, with equal accuracies |

The demo's accuracy with voting, against local-only training: 17.3% against 7.0% on the global test,
18.9% against 16.4% on a peer's own text, 18.5% for both on the smallest language, and 80.1% against
84.4% on slang, where voting is worse.

## `keyboard` at 1,000 peers

One run of each system, seed 5, on an idle virtual machine with 32 AMD EPYC cores (family 25) and
125 GiB. The lines are in `benchmarks/results/baseline.jsonl`.

```sh
python benchmarks/speed.py --harness HARNESS --tallynet .venv/bin/tallynet --commit d6ff1d6 --seed 5
```

| figure | round 1 | rounds 3 to 6 |
| --- | --- | --- |
| p99 time to labels | 7.87 s | **4.87–4.96 s** |
| the same for Flower `zstd-delta` | | 4.28–4.61 s |
| the same for the bare server `zstd-delta` | | 1.72–1.82 s |
| time to acknowledgement, p50 / p99 | 2.74 / 3.48 s | 2.42–2.84 / 2.85–3.36 s |
| mean upload | 151 KB | 69–71 KB |
| mean upload of thin peers | 25 KB | 17–18 KB |
| worst peer, up / down | 832 / 562 KB | 376–421 / 416–424 KB |
| mean CPU per peer | 109 ms | 76–82 ms |

Start-up took 36.5 s, the mean peak PSS was 48.7 MB, and the mean idle upload 20 B/s.

So the baseline meets the byte targets, and misses those for time, CPU and memory. A round costs
about 80 core-seconds, which is 2.5 s of the whole machine.
