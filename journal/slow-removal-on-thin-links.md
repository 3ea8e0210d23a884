# A removal on thin links misses the simulator's limit (open)

- **Found by:** a search of new simulator seeds (502224). A developer, a model, traced it.
- **Symptom:** Among four servers with 128 kbit/s and round trips above a second, a removal was proposed after 149 s. The limit
  for its decision is 150 s.
- **Cause:** No step stalls. The first abort waits 60 s, since the round has a vote. The new server then copies six rounds, each in
  about 10 s, most of which is the pause that repair takes after a transfer. Polls and the second abort take the rest.
- **A second case:** In seed 1103191, a replaced disk copied a round about every 10 s, and had not finished after the limit of 150 s.
  With 128 kbit/s and round trips of a second, 20 rounds take 214 s and 40 take 421 s (simulated). No promise limits that time.
- **Result:** The code and the limit are unchanged. A shorter pause would take bandwidth from the open round.
