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

**First fix.** The listing tallied such files, and jobs compared their tally of the whole dataset with that. It missed
datasets that also have files elsewhere, and partial reads, and it is removed.

**Fix.** The listing hashes each 16 KiB of such a file, and the manifest stores a fingerprint of those hashes. Every read
but a sample verifies its blocks, and a mismatch counts as a changed file, so another replica is used. A worker caches the
hashes, and after a restart or an eviction reads the file again and compares the fingerprint. A repeated import compares
it too. `--shared --parity` stores it apart from the metadata, because only some workers may see the tmpfs.

A sparse file that is larger than its tmpfs was at first not hashed, because that could take days. The scan now skips holes
with `SEEK_DATA`. It leaves out chunks of zeros, allocated or not, because a read through a mapping fills a hole.

**Open.** A worker that sees a tmpfs through NFS or FUSE cannot recognize it, since `statfs` names only the outer file system.
Through bindfs, `get` returned the changed records with exit code 0; NFS was not tried. The only remedy would be to read every
file of such volumes at its import. The expected failure is `test_mapped_write_to_a_tmpfs_behind_fuse_is_noticed`.

**Cost.** Each listing reads the files on a tmpfs once, and calls `statfs` for every file. Their reads are extended to whole
blocks and hashed. The cache takes up to 8 MiB beside the files in use, and beyond 256 files or 32 GiB a job reads each twice.

**Tests.** Those of tmpfs files and mappings in `test_source_files.py`. The tests of a change between a sort's two reads and
of a wrong sample read their files through FUSE, so that they still reach those paths.
`test_range_that_outgrows_its_disk_after_a_wrong_sample_is_divided` had relied on the bug: it imported
low keys, and sorted the keys that replaced them. It now imports the final keys, and has low ones only while the sort
samples.
