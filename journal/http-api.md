# The HTTP API and the coordinator's threads

## Problem

The state machine is single-threaded and blocks in catalog commits. Around it, a thousand workers send heartbeats, clients
wait for jobs that take 25 minutes, and a 1 MB sort must be reported within 0.3 s.

## Decisions

Only the chosen options were built, so there are no comparative figures.

- **One mutex, not an actor thread.** HTTP threads, the tick thread and the thread that drains worker messages call the
  state machine under one mutex. A long poll is then a condition variable wait, which a finished job ends at once, and
  errors reach the client as ordinary exceptions. JSON is written outside the mutex. Health checks and heartbeats to
  workers do not take it, so a blocked commit does not look like a dead leader.
- **Any exception other than `Error` ends the term.** The state in memory is then unknown, and the catalog is the truth.
  The process campaigns again after the standbys have had a turn.
- **A JSON mapping of our own, on nlohmann's parser.** Protobuf's mapping prints 64-bit counts as strings and bytes as
  base64, which scripts and `valsort` users would have to convert. Reader and writer stream, because a manifest for
  1,000 workers has millions of values.
- **The status page is static files and the public API.** The page needs no token and has no data, so there is no
  cookie, and no request forgery to defend against. All text is inserted as text nodes, under a content security policy.

## Defaults of cpp-httplib 0.11 that had to be changed

| Default | Consequence | Now |
| --- | --- | --- |
| A fixed pool, with one thread per open connection | A few waiting clients block a cancellation | Threads start on demand, up to 512. Only 256 may wait for long. A test cancels a job behind 600 waiting clients |
| A listen backlog of 5 | Connections that arrive together are dropped | `listen()` is called again with `SOMAXCONN` |
| `SO_REUSEPORT` | Two coordinators could share a port, which would also break the restart rule in [catalog-on-etcd.md](catalog-on-etcd.md) | `SO_REUSEADDR` |
| A POST without `Content-Length` is read until the connection closes | `curl -X POST` hangs | The body is read only if a header announces one |
| Brotli at its highest quality for `application/json` | CPU time on each poll of a browser | The content type has a charset, which the library does not compress |

The library does not limit the number or total size of request headers. That remains open, and the API's documentation
says so.

## At 1,000 workers

One machine with a load average near 100, 4 disks per worker, 2 coordinators, one run before and one after the change.

| | One malloc arena per thread | Two arenas |
| --- | --- | --- |
| Leader's resident memory, idle | 35 MiB | 34 MiB |
| Peak after 48 requests for `/v1/nodes` (2.2 MB each), 16 at a time | 161 MiB | 66 MiB |
| Peak after the same again for `/metrics` (1.7 MB each) | 223 MiB | 119 MiB |
| CPU for those 96 requests, background heartbeats included | 5.2 s | 6.4 s |
| One request for `/v1/nodes`, `/metrics` | 0.16 s, 0.09 s | 0.13 s, 0.08 s |
| From killing the leader until the next job is published | 6.7 s | 6.9 s |

Threads on demand had a cost that was not foreseen: glibc gives each an arena, which keeps the memory of the largest
response that the thread has built. The coordinator now limits itself to two arenas. The number of large responses in
progress is still limited only by the number of connections. The idle leader uses 0.11 to 0.17 cores for 1,000
heartbeats per second.

## The heat map

A labelled tile per node is readable up to about 50 nodes. Beyond that the tiles lose their labels and shrink to 25 x 13
pixels, so that 1,000 nodes with four disks take about 350 pixels of a 1,400-pixel-wide window. This was checked in Chromium with
a real node list repeated to 1,000 entries. In that screenshot an outline alone did not make the straggler stand out among
busy disks, so its cells now change colour too.

## Connections and `ThreadPool`

`ConnectionThreads` looks like a second copy of `ThreadPool`, so I built it on that. `test_refused_body_costs_little_memory`
then failed once. Over eight runs each, the coordinator's peak grew by 160 to 161 MiB with the old pool, and by 160 to 236 MiB
with `ThreadPool`, whose threads exit when idle. The likely cause is that a new thread may get the other malloc arena, while the
first keeps what the previous request has freed. I reverted it. [A second attempt](threads-and-send-path.md), with threads that stay,
succeeded.
