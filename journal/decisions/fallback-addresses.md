# Fallback addresses of a phone

## Problem

A phone stores a new server list before it has used the list's URLs or its TLS root. Testers showed five ways to a list that a phone cannot use: outside-2, outside-9, reports-1, reports-2 and reports-5.
Each was permanent, since a corrected list comes only over those addresses. Checks in `gateway publish` close the known ways, but cannot know every client and network.

## Options

They were compared by reasoning; only the last was built.

| option | why not |
| --- | --- |
| Store a list only once one of its URLs has answered. | A certificate is valid only under the newest list, and a list can replace rounds. Both must apply at once. |
| Complete the visit over the old addresses. | A vote would go to an authority that the operator has withdrawn, for whoever can block the new addresses. It would also hide the mistake until the last old gateway is retired. |
| Keep the old addresses for good. | Each offline phone would keep sending its signed read header to names that may have a new owner. |
| Ask the old addresses only for later lists, until a new one has answered. | Chosen. |

## Design

The state has one `fallback_list`: the last list whose URL and root have answered, while those of the newest have not. After each failed request without `Retry-After`, the phone sends one `GET /v1/state` to the next of those URLs, and takes only the lists from its answer.
The stored list is a fallback too while a later shipped one supplies the addresses.

The same slot takes two lists that the phone cannot verify along the chain: the copy outside the state, and one from a handshake on the peers' port. So the copy needs no checksum. Before, its addresses had priority, and one flipped bit pinned them.

The first plan was to try the fallback after a whole failed pass. With seven URLs that drop packets, a pass of the Java client has 53 s of connection timeouts, so a shorter deadline would never reach it.

## Cost

Nothing while the addresses work, except one more write of the state after a list that moves them. A phone with a fallback makes up to twice as many failed requests. One that has lost its state fails once at a shipped URL before it uses its copy.
