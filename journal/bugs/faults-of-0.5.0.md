# Five faults of release 0.5.0

They were found while release 0.5.0 was measured and compared with other tools.

## A `.deflate` file was sorted as records

**Symptom.** Hadoop's default codec writes zlib streams. If the size of such a file divided by the record size, `sort-file`,
`put` and `import` took it for binary records, and exited with 0.

**Cause.** Formats were recognized by magic numbers, and zlib has none. Its header fixes 11 bits, and many texts begin with
a valid one, such as `HK`, `8O` or `x^`. Hadoop's `.snappy` and `.lz4` files have no header at all. lzop, lzip, lzma, `.Z`,
RAR, framed Snappy, Arrow, Avro and SequenceFile were missing from the list.

**Fix.** A format without a long magic number must decode: either the stream ends within the first 16 KiB with the right
checksum or size, or all of those bytes are valid. The risk is the opposite error, a refused file of records. These are the
false matches among 164 copies of a random 100-byte text record that begins with a valid zlib header:

| Rule | False matches |
| --- | --- |
| ISA-L decodes the head, and the first block has no fixed Huffman code | The first one in trial 19,259 |
| The same, and the code of the code lengths is complete | 4 in 300,000 |
| zlib decodes the head, which requires that all codes are complete | 0 in 6,000,000, and 0 in 4,000,000 binary inputs |

The guess that a decoder's verdict is strong evidence was wrong for ISA-L, which accepts incomplete codes. Blocks with the fixed
code count only if their stream ends in the head, because that code is complete, so that a text can decode without an error.

**Limit.** Brotli and raw deflate have no header and no checksum, and still count as records. So does a Hadoop block that
holds several compressed chunks, which a single write of more than its buffer size produces.

**Tests.** test_compressed_inputs.py, and `InputValidationTest.LongInputsThatStartLikeACompressedStreamPass`.

## `credentials rotate` widened permissions

**Cause.** It gave each file the mode of the token's file. If that has an ACL, the group bits of its mode are the ACL's mask,
so the named user lost access and the owning group gained it. A key that only etcd could read also got the token's mode.

**Fix.** Each file inherits the owner, mode and ACL of its own predecessor, by the function that `get` uses for a replaced file.

**Test.** `test_rotation_keeps_the_acl_and_mode_of_each_file`.

## `sort-file` left no output without `RENAME_NOREPLACE`

**Cause.** OpenZFS before 2.2 fails `renameat2` with any flag with `EINVAL`, which was fatal after the whole sort.

**Fix.** The output gets its name by `link`, which also fails if the name exists. The file has been linked once already, so no
fallback is needed.

**Test.** `test_sort_file_publishes_on_a_file_system_without_rename_flags` injects the error with strace.

## `TCP_USER_TIMEOUT` also ends a connection to a live peer

A comment said that an overloaded coordinator cannot trigger the 5 s timeout of a worker's control connection. Linux also applies
it while the peer's receive window stays closed. By reading the code, pipesort can get there: a coordinator must be paused for 5 s
while a worker sends a report that exceeds the socket's buffer. Heartbeats alone do not fill it, because a worker stops them after half
of `failure_timeout`. The worker then registers again and repeats its reports, as after any lost connection, so only the
comment changed. Data connections have a timeout of 900 s.

## An `s3://` address was called a missing file

`put`, `get` and `sort-file` now say that the argument is a URL, and that they take local paths. A local directory that is named
`s3:` still works. The test is `test_url_is_not_called_a_missing_file`.
