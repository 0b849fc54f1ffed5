# E-6: One Range header kills a coordinator

**Found by.** An independent tester, which is a model, in the part `guards`.

**Symptom.** Under `ulimit -s unlimited`, a request without a token and with a `Range` header of 8,000 bytes ended each
coordinator.

**Cause.** glibc then gives a thread 2 MiB of stack. cpp-httplib parses the header before any handler runs, with a
`std::regex` that recurses for each character.

**Fix.** The API ignores ranges, so the connection's stream renames the header before the library sees it.

**Cost.** None.

**Test.** `test_long_range_header_is_ignored` in `test_anonymous_peers.py`.
