# One group of keepers, and what a stored tally costs

## Problem

At 1,000 peers, stored tallies added 35% to the mean upload, where 20% were allowed, and a writer sent up to 16 V. A keeper heard from a quarter of all MERGE tasks, about 500 at 40,000 peers.
If the tolerated loss took three quarters of the servers, one loss in twelve destroyed the tallies.

## The floor

The tally of `live_fleet` has [2.44 MB](stored-encoding.md) in the 24 parts in which it is counted, and 0.72 MB as one part. Surviving a loss of 30% takes at least 1 / 0.7 times that: 3.5 KB for each of 1,000 peers, or 1.0 KB.
The factor 1.43 needs an infinitely wide code. With n keepers, the loss varies by about 0.46 √n, a writer does not wait for the last twelfth, and each keeper costs a message, a receipt and often a handshake.

Calculated for one blob of 60 KB, 400 servers, 450 bytes for each keeper, and 720 more for a handshake:

| data fragments | keepers | KB, connected | KB, with handshakes |
| --- | --- | --- | --- |
| 8, as before | 32 | 254 | 277 |
| 8 | 28 | 222 | 242 |
| 16 | 45 | 189 | 221 |
| **24** | **60** | **177** | **220** |

The curve is flat from there, so the code has 24 data fragments. These keeper counts are for a risk of 1e-5; the limit that was built is 1e-6, which takes 63.

## Where the bytes went

`live_fleet` at 1,000 peers, simulated (seed 1), in KB for the mean peer and round, over rounds 2 to 4:

| | before | now | cause |
| --- | --- | --- | --- |
| shares | 19.0 | 8.2 | By calculation, the encoding alone saves 34% and the parity alone 34%. |
| fetched manifests and shares | 3.8 | 0.1 | see below |
| receipts | 0.4 | 0.3 | |
| **all** | **23.2** | **8.6** | 2.5 times the floor of these parts |
| shares of the worst uploader, V | 13.0 to 16.2 | 3.1 to 3.8 | Before, one peer often wrote several parts and rounds at once. |

- **The manifest was coded like any blob**, so each of 128 keepers fetched it from eight others after every decision, also from thin ones. It is now sent whole to each keeper.
- **A keeper that had missed its share rebuilt every blob** of its group, to keep an eighth of each. A writer now keeps its blobs whole, and the manifest names it. It computes the share for a returning or new keeper,
  and a read needs one source. If the writer is gone, the keeper rebuilds the blob as before. The sums of an open round are not kept whole, since two of them can differ by one vote.
- **A share is one file**, however many fragments it has. Otherwise 24 data fragments would have tripled the fsyncs of small networks.

`keyboard` at 1,000 peers has 144 parts. It now sends about 13 KB for the stored tally (simulated: 10.6 of shares, 0.5 of receipts, and by calculation 2.5 to join the parts), where it sent 31 KB.
That is 16% of the release's whole upload.

One traced run of the earlier code on 1,000 real peers agrees with the simulator: 0.22 V of shares and replies for the mean peer, and 13 V for the worst. The new code has not run at that size. On 300 real peers, the shares of `live_fleet` were 0.09 to 0.12 V of the mean peer's upload.

## One group whose size follows the loss

| option | verdict |
| --- | --- |
| Four groups of 32, with doubled shares above a threshold (before) | The risk jumps with the loss, and 128 keepers need the manifest. |
| The number of data fragments in each manifest | Two codes, and old blobs keep a number that no longer fits the fleet. |
| Keepers drawn evenly from each cohort and speed | It needs strata for every kind of loss, and a measured rate would move shares. |
| **One group, as large as a risk of 1e-6 requires** | Chosen. The code stays the same, and a change adds or drops only the last keepers of the ranking. |

The risk is computed for a random 30% of the always-on peers, and for the share of the servers that one cohort or the fastest peers have. The earlier rule ignored that a random loss takes
far more than 30% of few servers among many peers. Keepers and fragments for each:

| servers; always-on peers | the loss takes 30% of the servers | 50% | 75% |
| --- | --- | --- | --- |
| 40; 40 | 32 × 2 | 34 × 2 | 39 × 4 |
| 40; 1,000 | 39 × 2 | 39 × 2 | 39 × 4 |
| 400; 1,000 | 63 × 1 | 93 × 1 | 189 × 1 |
| 40,000; 40,000 | 64 × 1 | 100 × 1 | 221 × 1 |

The parity is never below 2.5 times, as slack. Up to 32 servers keep the old rule, any quarter. The price: above 32 servers, a loss of three quarters that the registry does not predict is no longer survived,
and each keeper may now read the whole tally, not a quarter of it. In return, lost labels can be elected again in a fleet of any size that needs permissions.

## Fan-in

A STORE task now joins adjacent MERGE tasks, so that there are at most 64. It runs where its first input is, and the others travel once more. At 144 parts that costs 2.5 MB, and saves about 4 MB of shares and messages (calculated).
A keeper hears from at most 64 writers, or 128 if the round has a SUM stage. At 40,000 servers a STORE task has 32 to 44 inputs, about as many as a MERGE task. Beyond that its inputs grow with the parts, up to a 64th of the probes.

The SUM stage is not regrouped: on a few servers, three quarters of a large tally would travel again to save a tenth.

## Reads

A tally of 24,000 votes has about 215,000 entries and 200 KB in each of its 128 parts. A read of 250 rows decodes at most two of them, in 10 ms of CPU time each, and a rebuild from fragments adds 2 ms.
The whole read was not timed on a fleet of that size.

## Not done

- If a part's writer is gone, a new keeper downloads 24 times what it stores. A fleet whose servers are all replaced within the retention pays that for old rounds.
- A round with a checkpoint has 128 parts, however small its tally is. At 1,000 peers that is about twice the bytes of 24 parts (calculated).
- Each part has one writer. Both MERGE executors have its tally, and could each send half of the shares.
