# F-13: Input on a tmpfs that was rewritten through a mapping gave mixed output

**Found by.** An independent tester of the user's commands, which is a model.

**Symptom.** The sort exited with 0, with 114,688 old and 285,312 new records.

**Cause.** Changes were detected by size, inode and timestamps. A tmpfs never write-protects a mapped page again, so
later writes change no timestamp.

| Option | Verdict |
| --- | --- |
| A read lease, which fails while the file has a writable mapping | It needs the file's owner or `CAP_LEASE`, and misses a writer that comes and goes between two reads |
| inotify | It reports no writes through a mapping |
| A checksum of every import | It would read the whole night once more |
| A checksum of files on a tmpfs, which are read at the speed of memory | Chosen |

**Fix.** The listing tallies such files. If that covers the dataset, a sort, `import --parity`, `export`, `verify` and a
whole `get` compare their tally with it.

**Still open.** Jobs have one tally for each dataset, so an import of files both on a tmpfs and elsewhere is not checked.
Neither are partial reads, nor a sparse file that is larger than its tmpfs.

**Cost.** An import reads its files on a tmpfs once, and calls `statfs` for every file.

**Tests.** In `test_source_files.py`, the two tests of a tmpfs file fail on 0.4.1, and that of a mixed import is an
expected failure. `test_range_that_outgrows_its_disk_after_a_wrong_sample_is_divided` had relied on the bug: it imported
low keys, and sorted the keys that replaced them. It now imports the final keys, and has low ones only while the sort
samples.
