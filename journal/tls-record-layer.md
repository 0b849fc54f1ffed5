# TLS records without copies

## Problem

The network threads took half of a sort's CPU time with TLS. OpenSSL 3.0 copies each byte four times: into its record buffer
and out to the BIO, and the same on arrival. With AVX-512 those copies, its allocations and parameter lookups per record,
and the frame's CRC took more than twice as long as the cipher.

## Options

| Option | Result |
| --- | --- |
| Kernel TLS | Not built: it needs a module that the test kernels lack, so it would have been an untested second path |
| One `send` per record, from OpenSSL's buffer | Not built: it saves one cached copy, for seven times the system calls |
| Another TLS library | Not built: Debian 12's others have no VAES code either |
| **OpenSSL's handshake, and record framing of our own** | Built |

[An earlier entry](transport-cpu-and-threads.md) rejected the last as cryptographic protocol code. But the cipher provider that was
built instead was such code too, and about as long. The division is now that of kernel TLS: OpenSSL authenticates and agrees on
the secrets, libraries provide AES-GCM and HKDF, and `tls_record.cpp` has only the header, the nonce and the key update.

- The wire format is still TLS 1.3. The tests run each role against OpenSSL's own record layer, with random piece sizes and
  segmentation, and key updates in both directions.
- It accepts only what a pipesort peer sends. Padding, tickets and a key update that requests an answer close the connection.
- Decryption writes to the final buffers before it has checked the tag. A frame is delivered only when complete, and a wrong
  tag closes the connection, so nothing reads those bytes.
- The payload's CRC is dropped under TLS. It was computed just before encryption and just after decryption, so it covered
  nothing that the tag does not. The proof and the block checksums cover memory.
- The `SSL` object is freed after the handshake, with the peer's certificate.

By itself it saved 0.10 to 0.39 of about 3.4 core-seconds per GB of a whole sort on Zen 5, 0.18 in the median of five pairs. The prefetching that it allows
saved another 0.11. [cpu-at-full-rates.md](cpu-at-full-rates.md) has the runs.

## Could a library take the records back?

Only if it came within 2% of a sort's CPU time, and none does. Two threads moved 1 GB over loopback in frames of 256 KiB, through cold buffers, on a busy
Zen 5. OpenSSL's record layer had buffering BIOs of 288 KiB in both directions, and kept its own buffers. Core-seconds per GB, both ends, alternating:

| Records | Cipher | Runs |
| --- | --- | --- |
| `tls_record.cpp` | libipsec-mb | 1.05, 1.05, 0.97, 1.02, 0.94 |
| `tls_record.cpp` | OpenSSL | 1.48, 1.69, 1.70, 1.60, 1.68 |
| `SSL_write` and `SSL_read` | OpenSSL | 1.65, 1.68, 1.97, 1.82, 1.52 |

With the same cipher the two record layers are within the noise of this test; the whole sorts above resolve 5%. But OpenSSL's records bring OpenSSL's cipher. That adds
0.66 per GB sent here, or 18% of a sort on 4 nodes, and [5% on Zen 3](cpu-limits.md). To avoid it, 0.2.0 had a provider, which was as much code as the framing.
The rate of 1,100 MB/s was therefore not tested.

Kernel TLS could not be measured: the test kernels (7.3) are built without `CONFIG_TLS`. It is worth another look where it exists, as is OpenSSL's
record layer once the supported version has VAES.
