# vote-4: one TCP reset excludes a running voter

**Found by** the journal, which had admitted it; a tester, a model, showed it on real processes.

**Symptom.** The connection between a voter and its leader was reset 5 s after the first vote. The cell closed at once, 8 s into a straggler
timeout of 30 s.

**Cause.** The grace for a suspected voter counted from the first vote, not from the loss of the connection. An idle outbound-only voter
also never learned of a connection that had ended without a reset on its side: at a NAT, after a new address, or at a leader's power loss.

**Fix.** The detector records how each peer was last lost, and the leader waits from that time (`VoterPresence._may_reconnect`):

| voter | loss | wait |
| --- | --- | --- |
| accepts connections | a failed connection | until a dial fails, at most 4 s |
| outbound-only | its own FIN | 4 s |
| outbound-only | anything else | 16 s: a heartbeat and a dial |

`HeartbeatReply` says whether the round has a vote. An outbound-only voter without an admitted vote then pings its leader, which
exposes a dead connection. A leader that has restarted, or that takes over from three others, waits the same 16 s for voters that it has never heard.

**Failed attempt.** A ping at a fixed interval doubled the messages of an idle phone, and failed
`test_idle_phone_sends_and_receives_one_message_per_interval`. A grace from the last message, which was suggested, fails in long rounds, in which
the leader pings only every 30 s.

**Cost.** A round waits up to 16 s longer for an outbound-only voter that vanishes silently before it votes, within the straggler timeout.
Such a voter sends one more ping every 10 s while a round waits for it.

**Tests.** `tests/simulation/test_running_voters.py`. Its case of three power losses and a reboot also passes on the old code, so that
recorded trigger is covered by reading only.
