# limits-10: the decision waited for a holder that counts slowly

- **Found by:** a run with 1,000,000 phones ([zone cut](../decisions/zone-cut.md#a-slow-server)).
- **Symptom:** One server with too little CPU time delayed the decision to 71 s.
- **Cause:** A consumer turns to the next executor only if the first is silent or refuses, and a slow holder did neither.
- **Fix:** In a cell with phones, a holder measures its rate for 1 s after a request. It refuses if its backlog would take 1 s longer than the next executor needs: nothing if that one has copies of the slices, and otherwise twice the nominal time to count them all. It goes on counting, and the first output wins. Substitutes never refuse for this reason. No message changes.
- **Wrong first try:** Refusing with a backlog of a quarter of the votes after 1 s. Both healthy holders then refused too.
- **Cost:** Other servers rebuild and count the slice, and need a holder's memory for it. If all servers are slow, each holder refuses and all slices are counted twice: in the last row below, the main processes used 242 s of CPU time instead of 153 s, under a higher load.
- **Not covered:** A slow server's share of the SUM tasks; [standby sums](../decisions/standby-sums.md) came later, as did the [runs with 1,000,000 phones](../decisions/nine-machines.md#runs-4-to-6).
- **Tests:** `test_round_ends_without_the_counts_of_a_slow_holder`, `test_running_sums_stay_abreast_although_a_holder_counts_too_slowly`.

## Runs

Seven servers on one machine, 40,000 phones, and 24,005 votes of 62 KB as fast as the servers took them. From the 4,000th vote on, signals stopped one holder and its workers for a part of every 40 or 50 ms.
Each figure is one run, from the last receipt to the decision, and each tally was exact. Other programs kept the machine at a load of 30 to 65 on 32 cores, so only the large differences are results.

| the holder's share of the time | before | after |
| --- | --- | --- |
| a tenth | 190 s | 53 s, with the first try |
| a quarter | 97 s | 26 s |
| all | 12 s, after 43 s of voting | 17 s, after 67 s of voting |
