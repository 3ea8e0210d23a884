# One HTTP server

## Problem

The peer subclassed uvicorn's protocol class, which pinned uvicorn below 0.60, and the dashboard used
aiohttp. The subclass checked the header limit after the parser had accepted a complete request, so 100 KB
passed. httptools skips the body of a request with `Upgrade`, so Java's `HttpClient` could not vote. 100
clients that did not read a 24 MB tally took a peer to 2.5 GB.

All figures are from a shared 32-core machine with a load average of 10 to 20, and Python 3.11.7.

## Options

The import of each candidate after the peer's other modules, three runs:

| candidate | CPU ms | anonymous KiB | through its public interface |
| --- | --- | --- | --- |
| aiohttp 3.14 | 177 to 194 | 9,368 | Has everything that the peer needs |
| uvicorn 0.59 with h11 | 29 to 46 | 1,772 | `Server.serve` takes the signals and wakes ten times a second; ASGI cannot close a connection without an answer |
| uvicorn with httptools | 25 to 51 | 1,580 | The same, and no header limit |
| `http.server` | 13 to 17 | 1,044 | A thread for each long poll |
| httptools | 2 to 3 | 56 | Loses the body after `Upgrade`; no limits, keep-alive or `100 Continue` |
| **h11** | 8 to 12 | 204 | Parses, frames and tracks the connection; the I/O is ours |

Only h11 is public, complete and no heavier. It costs a connection class of 200 lines, and CPU, because it is
pure Python. A one-peer network, three alternating runs, at the commit that made the change:

| | uvicorn | h11 |
| --- | --- | --- |
| anonymous MiB | 32.3, 32.4, 32.3 | 30.4, 30.4, 30.2 |
| CPU ms until ready | 1,292, 1,380, 1,118 | 1,200, 1,556, 1,241 |
| CPU ms for a round's four requests, each on a new connection | 7.1, 8.8, 7.1 | 9.0, 8.8, 8.2 |

The start times differ by less than their noise. h11's own limit applies only to an incomplete head, so a head
that arrives in one read is measured too.

## Stalled readers

A timeout does not bound memory. A limit on concurrent responses lets stalled clients block the others. So equal
requests share one body, bodies are written in chunks, and above 128 MiB the longest stalled clients are
disconnected.

The first guess was that this suffices. It did for equal requests, but 40 distinct row ranges still took the peer
to 1,533 MiB: the protocol kept a job with its own rows for each range. Now reads of the same parts share a job.
Reusing any job that covers a range was rejected, because one lost part would then fail reads of the others.

| 100 stalled readers of a 24 MB tally | RSS before, MiB | peak |
| --- | --- | --- |
| equal requests | 201 | 210 |
| distinct ranges | 210 | 347 |

## Generated clients

OpenAPI 3.1 allows a binary body without a schema, but generators omit it. With `format: binary`,
openapi-python-client votes and reads labels and tallies; it needs `content_type_overrides` for
`application/msgpack`. OpenAPI Generator's Java client gets `File` parameters; it was generated, not compiled.
