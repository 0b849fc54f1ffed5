# K1: a repeated `import --parity` missed changed input

It was a documented limit, from [the import's design](../import-with-parity.md).

**Symptom.** After a delivery was swapped for one with older ctimes, after a file was withdrawn, or after a correction
on a worker with a failed disk, the rerun exited with 0 and kept the old records.

**Cause.** The dataset stored only the latest ctime on each worker, and workers with a failed disk were not asked.

**Fix.** The manifest stores a fingerprint of each file, by disk ID, and every live worker lists the roots that it can
read. Any other file outdates the import. A withdrawal cannot be told from a cleanup that is half done, so the expected
count decides. Without one, the rerun keeps the dataset and exits with 3 while only some files are gone. The files of a dead worker, or of a failed or
replaced disk, do not count as gone. Without an expected count, a retry refuses fewer files than it had copied. A worker
skips a hung root after `io_timeout`.

An independent check of this fix, by a model, found two faults in the first version. The coordinator gave a listing up
after 20 s without progress, which hid corrections on the worker's other roots, and on a worker that waited for memory.
That timeout is gone. And each mirror counted as a file, so one deleted mirror refused every rerun. A mirrored file is
gone only with its last copy.

The second version had three more. It exited with 3 in spite of a count, which failed the nightly script after an
interrupted cleanup. It took a worker that restarted during the check for a dead one. And it took a file or directory
without read permission for a deleted one, which an independent tester of the clients, a model, found. Such a file is
compared by its `stat`.

Any such directory then failed the rerun, even an unrelated one, while an unreadable root still hid a correction, as an
independent tester of the connectors, a model, found. The worker now reports each directory that it may not read, except the
mount point of a missing volume. The rerun exits with 2, unless all copied files are listed and have the expected count.
Excusing every directory that had no input was tried and undone: a tester of that fix, a model, showed that it hid a new
delivery. So without a count an unrelated directory still fails the rerun, which has an expected failure.

That tester also found that an absolute pattern skipped a link whose target lies below an unreadable directory of a root,
so that even a first import left out files. Such a link is now resolved up to the root, and the walk reports the error.

A correction on a worker that is down, or on a hung root, is noticed only by a rerun after its return. No fix is
possible: a worker that dies just after a correction has sent the same messages as one that dies without it, and the
rerun must exit with 0 in the second case.

**Cost.** 8 bytes in the manifest for each file, or 16 for each mirror. The first rerun beside a hung root can exit with
5. A rerun without a count after a partial cleanup exits with 3, where it exited with 0.

**Tests.** `test_copied_import_reruns.py` and `test_unusable_import_roots.py`.
