# A denial of a phone's vector is a promise for the round

## Problem

A phone that has lost its disk refuses a vector with `already_voted` only after an inquiry has shown that no server has it. That vector must then never count, unless the application submits it again after an abort.
But a request with it can still be on its way ([history-2](../bugs/history-2-refused-vector-counts-after-a-delayed-request.md)), and the delayed request has the same bytes as a new one.
The earlier answer, to drop its upload until the next decision, was too short for the first and [a silent hang](../bugs/gateway-6-vote-after-an-inquiry-hangs.md) for the second.

## Options

| option | why not |
| --- | --- |
| Let a denial end after 10 s, or after a connection's lifetime | A proxy can hold a request for longer, and no clock may decide a result. |
| Refuse the vector for the whole round, always | After an abort, the phone's only vector could never be admitted. |
| Return a token with the denial, which a later vote must show | The phone would have to store it, and a wiped one is the case at hand. |
| Only require that a vote names the current attempt | Phones of 0.3.0 name none. |
| Only store the denials | A gateway that is not listed, and the holders of the next attempt, were never asked. |
| **Both of the last two** | Chosen. |

Within one attempt, the admitted vector holds the slot, so a delayed request gets that one's receipt. Only an abort frees the slot, and a request that names the new attempt was made after that abort, and so after the denial.
The attempt is a query parameter, which servers of 0.3.0 ignore. No message between servers has changed.

## A wrong first plan

The gateway was to refuse a denied vector on arrival. But a server also denies when the inquiry as a whole ends with 202: a listed server that is no holder lacks even an admitted vector.
A repeated, counted vote would have got 409 there. So the vote is announced as usual, and is refused only when the cell's leader reports a free slot.

## What remains

A phone of 0.3.0 whose delayed request reaches an unlisted gateway, after an abort that has replaced its holders, is not covered.
