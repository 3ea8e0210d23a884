# `Proposer._refuted` never shrinks

- **Found by:** a reader, a model, as a lead.
- **Effect:** A peer that has answered against a report is left out of the shared suspicions until the attempt ends. If it
  then fails, each relay must detect that by its own timeout.
- **Tried:** The worst case in the simulator: 200 peers with `merge_radix` 2, 70 of them cut off, and every peer refuted.
  Three seeds were final after 46, 57 and 45 s, against 40, 44 and 34 s unchanged, each with one abort either way.
- **Result:** No stall and no wrong answer was reproduced, so the code is unchanged. Shrinking the set would let a wrong
  report exclude that peer from polls again.
