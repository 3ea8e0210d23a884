# clients-900: leads about phones

Both testers of the clients, models, listed these from reading, without a script.

| lead | cause and fix | test |
| --- | --- | --- |
| A fixed `backlog` of N was refused until N rounds after one with lost labels. | Only the last final round could be passed. A gateway now skips each lost round for a phone with `backlog`, which also helps the clients of 0.3.0. | `test_backlog_passes_an_earlier_round_whose_labels_are_lost` |
| `unknown_base` came only after a vote's last part, so the repetition exceeded the burst. | The base is checked with each part. | the same |
| A 503 for old labels delayed a running phone's vote and presence. | One `Retry-After` for each URL. Reads now have their own. | `test_retry_after_of_old_labels_delays_no_vote` |
| An unusable task and an announced one deleted each other's download. | A download kept no other file. Both clients now keep those that the newest result names. | `test_unusable_task_and_announced_task_are_each_downloaded_once` |
| A task file above the Java heap ended each visit with `OutOfMemoryError`. | It is not requested unless the heap's limit is twice its size. The phone votes on, and is not ready. | `test_java_phone_requests_no_file_that_exceeds_its_heap` |
| `Client` raised `OverflowError`, `UnicodeEncodeError` or `TypeError`. | A huge timeout, a lone surrogate, a token that is no header value and a path of another type now raise `ClientError`. | `test_invalid_arguments_are_client_errors` |
| A flipped bit in `newest_server_list.bin` pinned its URLs. | See clients-1. | |

Left as it is: a visit gives up an announced file at its first error. The visit is complete by then, and the next one continues at a random server.
