# operator-3: a round never became final after its servers were restored

## Found

The tester of the operator's tools, a model. A round awaited confirmations, and all servers were restored or wiped while
outbound-only peers kept the quorum. It stayed at 9 of 10, although every running phone had confirmed.

## Cause

Only servers store confirmations, and a phone confirmed once. A recovery publishes a list that makes phones confirm again, but
with a quorum there is no recovery.

## Fix

While a round awaits confirmations, the status has the height of the last decision since its `Final` before which a server may
have lost its disk: a renewal, an abort, a recovery or a server's removal. A phone that sees a higher one confirms again. It comes
from the chain, so every server reports it, and not only the wiped one.

## Cost

4 bytes in the status, and one more confirmation from each phone after each such decision. The Java client stores no height, so it
confirms in each visit until that round is final. Phones of 0.3.0 ignore the field, and can still leave such a round short of
confirmations.

## Test

`tests/simulation/test_data_kinds.py::test_phones_repeat_the_confirmations_that_all_servers_have_lost`, and
`tests/clients/test_visits.py::test_phone_confirms_again_after_a_renewal_of_servers` for both clients.

## Attempts and wrong guesses

Two other designs were considered. Storing the confirmations on outbound-only peers would also help old phones, but each
confirmation would wait for a quorum of thin links, or else a window would remain. Confirming in every visit needs no field, but
adds a certificate to about half of the visits of an ordinary round.
