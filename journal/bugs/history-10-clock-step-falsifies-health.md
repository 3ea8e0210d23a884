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

## Attempts and limits

The pause that counts as a stall still derives from the decisions' times. A proposer's step forward during a round lengthens it for the next three rounds. `tests/simulation/test_unix_time_steps.py` shows that, and is expected to fail: a step of an hour raises the pause from 60 s to two hours.
