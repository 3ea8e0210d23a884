# The CPU time of a visit

## Problem

Seven servers counted 41 to 42 votes per core-second with 40,000 phones, and the target is 50. Over half of that time was the handling of single requests, each after a wake-up with cold caches.
