# learn-56: a learner that started while its peer slept gave up after one hour

## Found

The clients tester, a model, with an advanced clock.

## Cause

Only a status selected the long timeout (learn-39).

## Fix

`Client.from_peer_directory` reads from `peer.json` that the peer is intermittent. A client that has only a URL cannot know it.
The long timeout for every first status was rejected: a wrong URL would then be reported after a week.

## Test

`tests/learning/test_training_loop.py`: `test_default_timeout_outlasts_the_sleep_of_a_peer_before_its_first_status`.
