# Request limits and fuzzing

## Numbers

A `put` with `expected_bytes` = 2^64 - 1 and records of 1 MiB passed the limit of 2^48 records. Rounding up then
wrapped around, and the loop that places files never ended. The job was already in the catalog, so each new leader hung too.

Each job now passes its record count and size to one function, which also limits the product to 2^55, and
`divide_rounding_up` cannot overflow. `test_api_limits.py` derives its requests from `docs/openapi.yaml`, and sets each
number in turn to extreme values, so a new field is covered without a new test.

## The cost of a refused body

| Way in | Cause | Limit now |
| --- | --- | --- |
| `[{},{},...` of 63 MiB: 1.5 GB measured with 0.2.0 | 3 bytes become a message and a pointer | 1,000,000 elements |
| 63 MiB of newlines before an error | The JSON parser keeps all text since the last token, and expands each control character to 8 bytes for its message | 64 KiB between tokens, counted by the input iterator |
| `PUT`, or `POST` to an unknown path | cpp-httplib reads and decompresses the whole body before it finds no route | 404 before routing |
| An endless chunk-size line | cpp-httplib's line buffer has no limit | 32 KiB in the connection's stream |
| 512 connections with 64 MiB each | | 256 KiB for all routes but `commit`, and two larger bodies at a time |

Only the first row was measured on 0.2.0; the others were found by reading the libraries. The test sends the first four,
and requires the peak RSS to grow by less than 200 MiB.

A limit for each list in the `.proto` files was considered. Nested lists multiply, so a total is needed anyway, and with
256 KiB for a job nothing else is. `put a *` with thousands of paths must still work, so the client replaces the paths
beyond 32 KiB by their count and checksum.

## Fuzzing

libFuzzer needs clang, and the product is built with GCC. Compiling all of it again would add minutes to CI. So
`scripts/fuzz.sh` compiles only the 17 parser files with clang and its sanitizers, and links the rest from the ordinary
build. That takes 115 s of CPU time on a loaded machine, with 5 s for each of the six fuzzers.

A run of 30 s each (130,000 to 990,000 inputs) found one fault: the address `[[]]:8` was accepted, and its formatted form
was not. Writing the properties exposed another, that `1e300PB/s` parsed to infinity.

Frames carry checksums, which blind mutation never gets past. Their fuzzer also builds valid frames from its input, and
then alters one byte. The handshake's fuzzer sees little, because OpenSSL is not instrumented. Job logic is not fuzzed: it
would need the whole coordinator compiled with clang.

## TLS keys

RFC 8446 section 5.5 allows 2^24.5 full records, 390 GB, under one AES-GCM key. A worker's connection can carry that in
minutes. The transport now updates its sending key after 2^18 records; the low limit lets a test reach it in a second
without a hook. The HTTP libraries give no place to count records, so their connections are replaced after 500 requests
(API) and 1,000 (etcd).
