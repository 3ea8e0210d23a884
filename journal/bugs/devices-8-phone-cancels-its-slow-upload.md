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

## Test

`tests/clients/test_slow_upload.py`, which is expected to fail.
