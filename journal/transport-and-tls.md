# Transport and TLS

## Problem

A worker of 256 MiB has up to 999 peers. A thread, or the fixed buffers of `asio::ssl::stream`, per peer would take a large
part of its memory, and every pair needs a handshake before the first sort.

## Design

One Asio event loop waits for readiness, and the transport does its own vectored reads and writes. Payloads are read into
their final buffers; a 128-byte lookahead fetches a control frame in one system call. OpenSSL reads from the socket with
`SSL_MODE_RELEASE_BUFFERS`, and writes through a BIO that collects up to 112 KiB of records for one `sendmsg`. The greeting
negotiates TLS, so a client needs no setting that must match the server's.

## Measurements

`build/exchange_benchmark`, one process per member on loopback, single runs on a 32-core machine that other work kept at a
load of 40 or more, which inflates CPU times. CPU covers both ends, and filling the pages.

| Members | Page | TLS | Received per member, own pages included | CPU seconds per GB | Heap per peer |
| --- | --- | --- | --- | --- | --- |
| 2 | 256 KiB | no | 902 MB/s | 0.76 | |
| 2 | 256 KiB | yes | 476 and 714 MB/s | 1.50 | |
| 8 | 256 KiB | no | 431 MB/s | 1.04 | |
| 8 | 256 KiB | yes | 201 MB/s | 2.35 | |
| 200 | 16 KiB | no | | 7.1 | 1.7 KB |
| 401 (incast) | 32 KiB | yes | | | 22 KB |

The 200-member run moved only 20 MB per member, so first touches of memory are a large part of its CPU time. Heap per peer
is the growth of the resident set while connecting, without the kernel's socket memory.

## Handshake cost

With TLS, 200 members did not connect within the handshake timeout on the busy machine. A profile showed 70% of the time
in generic elliptic-curve multiplication for the key exchange: the host's OpenSSL configuration preferred P-384. With
X25519 alone, connecting 60 members took 4.4 s of user time instead of 15.9 s, or 2.5 ms per connection instead of 9 ms.

## Not done

- With two members, half of the received bytes cross the network, so one loop carried 240 to 360 MB/s each way with TLS.
  That is below the 500 MB/s that the `fullspeed` profile can use. AES-GCM is 44% of the profile, and runs at 2 GB/s per
  core in this OpenSSL. Several connections per pair, on separate loops, would remove the limit.
- TLS with a pre-shared key would avoid the certificates' CPU time and memory. It was not measured.
