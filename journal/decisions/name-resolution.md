# Name resolution and dials

Each dial resolved its host inside the 4 s connect timeout, and libuv runs two lookups at a time. With lookups of
65 ms, 0 of 130 simultaneous dials connected.

| option | result |
| --- | --- |
| A larger `UV_THREADPOOL_SIZE` | Not tried: an application that embeds a peer owns its environment |
| An executor | Not tried: a lookup that hangs would delay the process's exit |
| **Up to 32 daemon threads, one lookup for each name, and a cache** | 130 of 130 in 0.35 s, and in 0.03 s from the cache (a stubbed `getaddrinfo` of 65 ms; loopback) |

A cached name is used at once and refreshed afterwards, so a DNS outage stops no dial to a known peer. The price is
one failed dial after an address has changed. aiohappyeyeballs tries a host's further addresses after 250 ms each;
uvloop lacks asyncio's `happy_eyeballs_delay`.

Debian maps a machine's own name to 127.0.1.1. Listening on every interface would make that work, but would
expose a network that is meant to stay on one machine. So a peer refuses to start if its host is a loopback address
and half of a sample of the other listeners are on other machines. One remote member is not enough, or a single
wrong row would stop a network that runs.
