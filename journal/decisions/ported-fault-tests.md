# The review of the fault tests that were ported after `c73fe01`

The new quorum size, checkpoints, stored sums and recovery in place removed mechanisms that many fault tests named. A port must keep its fault and its
promise. A reviewer, a model that had written none of those changes, checked each one.

## Method

1. Read every changed or deleted line of `tests/`, `spec/`, the simulator and the harness.
2. Where a test had been weakened, run its released form against the new code.
3. Record the kinds of the decisions that each directed simulation produces, on `c73fe01` and now, and read the tests for which they differ.

The third step found the most. **A test that needed no edit is not thereby still a test.** An assertion that no abort happens cannot fail once its cause
takes a checkpoint. A cut that left 3 of 5 holders a quorum now causes an abort first, so the intended fault never occurs.
