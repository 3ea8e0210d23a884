# Servers as an ordinary service

## Problem

In a trial as an operator, a server behind HAProxy needed its own `/etc/hosts`, because it bound the host that it advertises. One Prometheus needed a
`socat` relay and a scrape job for each server, because `/metrics` was on 127.0.0.1 behind a token. Every peer installed 104 MB of plotting libraries.

## Decisions

| question | choice | rejected |
| --- | --- | --- |
| Where is the bound address set? | An option of the process, `--listen`. One image then runs any directory. | A field of `peer.json`: it would move with the directory to a host where it is wrong. |
| Which source address does such a server use? | The bound one if it is specific, else the kernel's choice. Peers identify each other by key. | Its registered host, which is not local. |
| Which server answers scrapes? | The API's own h11 server, with a table of two routes, and at most 64 connections, oldest closed first. | `prometheus_client.start_http_server`: its threads would read the peer's state outside the event loop. |
| Unix socket | An addition to the TCP port, by `--api-socket`. `Client` already proves the peer before it sends a token, so only curl and the like need it. | A socket in `state/` by default: a killed peer would leave a file that breaks `copytree`, and paths end at 108 bytes. |
| First start on Kubernetes | An init container waits until the operator has copied the directory in. | Copying it from a Secret when the volume is empty. After a lost volume, that restores a directory that has never run, which is a rollback that no peer can detect. |
| Probes | Readiness only, and the Service publishes unready addresses. | A liveness probe on `/healthz` would restart every server when the quorum is lost. |

## Found on the way

`cluster stop` and `cluster status` recognize a peer by its command line, and matched only `peer run DIRECTORY` without options.

The test of the alerts runs the shipped rules in a real Prometheus, with each duration divided by 600. It asserts the exact set of firing alerts, so
a false alarm fails it too. Its three scenarios take 7 to 15 s each.

## Not done

`noiseprotocol` got an upper bound at first, and was then [replaced](noise-handshake.md).
SIGTERM does not hand roles over yet; that needs stable leaders.
