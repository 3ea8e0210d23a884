# hang-200: each attempt rebuilt and kept the layouts of all earlier ones

- **Found by:** the tester of fleets, a model, on real processes and with no fault.
- **Symptom:** With 5 servers and 40,000 registered phones, 100 single enrollments in one round caused 54 aborts. The servers
  then had 440 MB to 1.1 GB, a visit took 16 to 40 s, and one server answered no status request for about 50 s.
- **Cause:** Four components each built the whole epoch of every aborted height in every attempt, and three kept its layout:
  megabytes of arrays for each height. The work of a round was quadratic in its aborts. hang-201 and ops-161 added to it.
- **Fix:** `History.load_aborted_layout` builds each once, and keeps only the voters and holders of its cells, as bitmaps,
  until the round is final. No decision, message or row changes.
- **Test:** `test_carry_over_rebuilds_no_layout_of_an_earlier_abort` in `tests/simulation/test_many_aborts.py`.
