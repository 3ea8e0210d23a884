# history-10: a step of the time of day caused or hid a stall

## Found

The tester of the request history, a model. Ten minutes forward made a live round `stalled`, and an hour back made a stalled one `healthy`.

## Cause

The pace monitor kept Unix times, and the diagnosis subtracted them from the present one.

## Fix

The monitor keeps monotonic times. A status converts them with the present offset, so the API keeps its Unix times. A running phone judged its gateway's times by its own clock; the status now has `read_time`, which the diagnosis uses.

## Cost

None.

## Test

`tests/operations/test_diagnosis.py::test_step_of_the_time_of_day_neither_hides_nor_causes_a_stall`.

## The durations of earlier rounds

The pause that counts as a stall derived from the decisions' Unix times. A proposer's step of an hour raised it from 60 s to two hours for three rounds, and a step back shortened it.
Each peer now bounds a round's duration by its own monotonic clock: from the statuses that it has taken before, during and after that round, every 10 s, while it reached a quorum. Within those bounds the decisions' times still apply.

Correcting the time in the decision was rejected: it would not help when two proposers' clocks merely differ. A peer has no bounds for a round from before its start, and uses the decisions' times for it.
`tests/simulation/test_unix_time_steps.py` covers both directions.
