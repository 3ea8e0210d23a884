# answers-6: a signed read ignored the ticket's `network_id`

- **Found by:** a tester, a model, with damaged tickets.
- **Symptom:** A phone read with a ticket that named another network. Its authorization was still this network's, so no outsider got labels.
- **Cause:** Only the enrollment checked that field.
- **Fix:** `verify_ticket` checks it for every caller.
- **Cost:** None.
- **Test:** `test_ticket_of_another_network_id_permits_no_read` in `tests/gateway/test_signed_reads.py`.
