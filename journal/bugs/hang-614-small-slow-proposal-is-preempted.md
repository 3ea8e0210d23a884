# hang-614: a backup preempts a small proposal on a slow link, again and again

It is open. The simulator found it: seed 676 on `8b3787e9`, with two servers, where each chunk blocks its connection for 2 s. One checkpoint took 84 s and nine proposals.

The backup's pre-vote gets the answer `PROPOSING`, but that waits behind the proposal's 4 chunks. `estimate_rival_delay` appears to allow no time for so few chunks, so the backup takes the proposer for silent,
and its ballot voids the transfer. The order of messages was read from the trace; that last step was not confirmed. No fix was tried, and no test covers it.
