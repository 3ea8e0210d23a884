# What a cell's leader sends and receives

## Problem

With vote ids of 20 bytes, the busiest receiver of the `keyboard` workload at 1,000 real peers rose from about 400 to 550 KB. The simulator's traffic by message type
showed two places that still repeated ids for each of a cell's 128 holders.

## Changes

Simulated with 400 peers, which form one cell; the worse of rounds 3 and 4 in one run each. V is 93,750 bytes.

| change | workload | before | after |
| --- | --- | --- | --- |
| A holder that lacked one vote of a batch got the whole entry. It now gets a reference, and the ids that it has not reported. | `live_fleet_control` | The leader sends 15.8 V, 5.5 V of it log entries. | 14.4 V; 4.3 V |
| A holder reported the cell's last votes one by one. It now sends one receipt for all. | `keyboard` | The leader receives 5.7 V, 4.3 V of it receipts. | 1.9 V; 0.4 V |

Neither changed the other workload's worst peer by more than 0.4 V. Their effect on the round time was within the noise of the simulated packet loss.

A receipt for several votes has only a checksum of their ids, so the leader needs each announcement to check it. An unasked one can overtake an announcement.
Treating that as a mismatch would end compact receipts for the whole height, and dropping it would cost a batch interval. So it waits for the announcement.

## What remains

The leader's 14 V are now the headers and fixed fields of 28 batches for 128 holders. Half as many batches would save about 5 V, and add a second to each acknowledgement.
That was not done, because delegates send 10 to 12 V of fragments. Only a lower coding rate, or more delegates, brings the worst peer under 10 V.
