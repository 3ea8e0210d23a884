# devices-8: a phone on a thin link cancels its own upload (open)

## Found

The tester of the devices, a model, as a lead. At 32 kbit/s, a vote of 50,000 probes takes longer than the socket timeout of 15 s. The phone often cancels it and sends it again in parts: about 52 s instead of 26 s. It has cost no vote in any run.

## Cause

One timeout covers the write of the whole body, and the next begins while the kernel still holds most of it.

## Tried

All on real processes with 50,000 probes, on a loaded machine, in one or two runs each.

| Python phone | 32 kbit/s | 16 kbit/s | 12 kbit/s |
| --- | --- | --- | --- |
| as it is (the tester's run): visiting, running | 51 s, 52 s | 86 s, 95 s | 104 s, 117 s |
| `TCP_NOTSENT_LOWAT` of 4 KiB | all three running phones missed the round | not run | not run |
| the same, and a timeout for each block of 8 KiB | 26 s, 26 s | 100 s, 109 s | 121 s, 133 s |

The second form helps only where the whole vote fits into a gateway's 30 s for a body. Below that rate, the phone loses 30 s instead of 15 s before it turns to parts, and at 12 kbit/s it exceeds a visit's 120 s. So neither was kept. A gateway that kept the received prefix of a body would remove the loss at every rate, and for Java too, which lacks that socket option.

## A fix in Python, which was undone

The phone reads from the kernel how many bytes the server has acknowledged. The 15 s count from the last progress, unless the rate so far is too low for the gateway's 30 s; then they count from the start, as before. So no rate pays for the gain. A kernel that does not report that number keeps the socket's timeout.

One visit with a vote of 50,000 probes, three servers, and an uplink that `tc` limits. One run each, on a loaded machine:

| phone | 40 kbit/s | 32 kbit/s | 24 kbit/s | 16 kbit/s |
| --- | --- | --- | --- | --- |
| Python, before | 41 s | 51 s | not run | 86 s (the tester's run) |
| Python, after | 20 s | 25 s | 72 s | 86 s |
| Java | 41 s | 52 s | not run | not run |

It was `ba11f1d1`, and caused a worse bug (retest8-3, found by a tester, a model). The kernel of a paused gateway keeps acknowledging the body, so the phone took that for progress, and left after about 40 s instead of 15 s.
A running phone at 32 kbit/s then missed its round in 2 of 2 runs, and was counted in 2 of 2 without the change. A doubled upload is better than a lost vote. Only an answer of the gateway's process can prove progress.

## Other options

Below about 26 kbit/s, the first request cannot succeed, and costs 15 s. Java cannot read the acknowledged bytes. These were considered for it, and not built:

- A small send buffer and a counting socket. Android never asks the library for the socket, and the buffer would slow links with a long round trip.
- A streamed body. The JDK then no longer repeats a request on a connection that the server has closed, as it often has while the vote was computed.
- A longer timeout for a large body. Each silent gateway would cost up to 30 s more.

## Test

`tests/clients/test_slow_upload.py`. One test for each client is expected to fail.
