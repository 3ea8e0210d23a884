# phonetest-2 to 4: further server lists that strand a phone

The tester of the phones' connections, a model, found these on real processes.

| id | symptom | cause | fix | test |
| --- | --- | --- | --- | --- |
| phonetest-2 | The newest list had URLs that drop packets. 3 of 7 Java phones never fetched its correction. | Each visit began at the same fallback address, and its deadline ended before the one that worked. Python had the same rule. | Each visit begins at a random one. That was not enough: with seven gateways, 2 of 7 phones still missed two visits of 60 s, because the fallback repeated the six dead URLs of the newest list. It now omits those. | `test_visits_begin_at_different_fallback_addresses`, `test_fallback_omits_the_urls_of_the_newest_list` |
| phonetest-3 | `gateway publish --remove` left only gateways whose certificates phones refuse. | Only an addition or a new authority was checked. | A removal is checked too. | `test_removal_of_the_last_usable_gateway_is_refused` |
| phonetest-4 | Java refused a host with a part that ends in a hyphen, which the commands accepted. | The roster's rule for names is wider than Java's. | A gateway's URL may not have such a part. | `test_host_that_java_refuses_is_refused` |
| phonetest-4 | Java refused a certificate whose `keyUsage` lacks `digitalSignature`. | `gateway publish` checked only what Python checks. | It checks that too. | `test_certificate_that_java_refuses_is_refused` |
