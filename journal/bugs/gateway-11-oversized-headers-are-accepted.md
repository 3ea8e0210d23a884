# gateway-11: headers of 48,000 bytes were accepted

- **Found by:** the tester of the gateways, a model, on real processes.
- **Symptom:** They got 200, although the documented limit is 32 KiB.
- **Cause:** The count of unparsed bytes was compared after each TLS record, and the parser's callback had by then reset it if that record completed the headers.
- **Fix:** Each request also counts its target and its headers as the parser passes them on.
- **Rejected:** Comparing the old count when the headers are complete. It includes the part of the body in the same record, and would refuse 17,000 bytes of headers.
- **Cost:** None.
- **Tests:** `test_complete_headers_over_the_limit_are_refused`.
