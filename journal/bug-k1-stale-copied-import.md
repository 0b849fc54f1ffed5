# K1: a repeated `import --parity` missed changed input

It was a documented limit, from [the import's design](import-with-parity.md).

**Symptom.** After a delivery was swapped for one with older ctimes, after a file was withdrawn, or after a correction
on a worker with a failed disk, the rerun exited with 0 and kept the old records.

**Cause.** The dataset stored only the latest ctime on each worker, and workers with a failed disk were not asked.

**Fix.** The manifest stores a fingerprint of each file, by disk ID, and every live worker lists the roots that it can
read. Any other file outdates the import. A withdrawal cannot be told from a cleanup that is half done, so while only
some files are gone, the rerun keeps the dataset and exits with 3. The files of a dead worker, or of a failed or
replaced disk, do not count as gone. Without an expected count, a retry refuses fewer files than it had copied. A
listing that makes no progress for 20 s is given up, so that a hung root does not block the night.

A correction on a worker that is down, or on a hung root, is noticed only by a rerun after its return. Nothing can read
those files, and a rerun has to work with a machine dead.

**Cost.** 8 bytes in the manifest for each file. A rerun after a partial cleanup exits with 3, where it exited with 0.

**Tests.** `test_copied_import_reruns.py`.
