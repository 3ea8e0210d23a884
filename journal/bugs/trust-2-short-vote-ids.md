# trust-2: a voter can make two vectors with one id

- **Symptom:** A vote id was the first 8 bytes of the vector's digest. A voter chooses both vectors, so a birthday search suffices: one core found a
  pair after 4.7 billion hashes, in 4 minutes. The second vector was then acknowledged although the first was counted, and holders would mix the fragments of both.
- **Fix:** New ids have 20 bytes, and so has the checksum of a receipt for several votes. `AdmitRequest` and `Upload` do not decode with a shorter one.
- **Test:** `tests/simulation/test_vote_ids.py` has that pair. The stored networks of `tests/formats/` cover the old ids.

## The length

Each holder gets the id with its fragment, so a vote in a cell of 96 holders pays for it 96 times, and its delegate sends all of that.
Encoded bytes, with the slice sizes of real votes in 48 slices:

| id | work for a collision | fragment of a vote on new probes; trained; keyboard; random | receipt for 1; 10 votes | log entry, for each vote |
| --- | --- | --- | --- | --- |
| 8 bytes | 2^32: 4 minutes | 63; 164; 411; 1,971 | 16; 43 | 13 |
| 16 | 2^64: about 30 GPU-years (calculated at 20 billion hashes a second) | 71; 172; 419; 1,979 | 24; 51 | 21 |
| **20** | 2^80: about 2 million GPU-years | 75; 176; 423; 1,983 | 28; 55 | 25 |
| 32, the whole digest | 2^128 | 87; 188; 435; 1,995 | 40; 67 | 37 |

16 bytes are within a company's budget. The whole digest doubles the cost of 20 bytes, and stops no further attacker. Most log entries travel
as references, without their ids.

In the third round of a simulated `live_fleet_control` with 1,000 peers, one run each, the mean upload rose from 1.58 V to 1.60 V, and that of the worst
peer, a cell leader, from 13.4 V to 14.1 V. Its increase is in the entries that it sends in full.

## Stored ids

| option | verdict |
| --- | --- |
| Migrate the rows | Impossible: a holder has no whole vote to hash, and each `Final` has the checksums of the closed sets with short ids. |
| A flag in the chain gives each round one length | Every comparison needs the round's decision, and the round that is open during the upgrade would still take short ids. |
| **An id is a prefix of either length** | Chosen. Rows and checksums stay as they are, and `is_id_of_vote` compares. A closed set of the upgrade's round can have both lengths. |

A voter that has lost its admission row no longer knows which length was counted. So the rebuild of a lost closed set tries both. That fails only for
a set with both lengths in which such a voter had a short one.
