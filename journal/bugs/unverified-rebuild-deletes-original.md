# A rebuild from wrong parity deleted the intact originals

**Found by.** A tester of the fixes, which is a model.

**Symptom.** A cluster with wrong parity of 0.4.1 was upgraded, and one worker started late. A repair rebuilt its files
and found the partition corrupt. The worker's correct files were then deleted as surplus.

**Cause.** A rebuilt file has the ID of its original, and valid checksums. It was written, and listed, before its records
were checked.

**Fix.** A repair first reads the partition through its unverified parity, without writing anything. It rebuilds the
files only if the partition has its tally. Otherwise the originals stay listed, and the partition gets
`has_wrong_parity`: the dataset is unavailable, and `nodes remove` is refused, until the worker returns. Parity that is
right still replaces a dead worker. A rebuild prefers verified groups.

The first fix only kept the surplus files of a dataset with a corrupt partition. They were never listed again, so the
dataset stayed unavailable. Two other designs were rejected. Checking a written file before listing it leaves a wrong
file that a new leader lists as a needed replica. Giving it a new ID makes it unknown to a restored catalog.

**Cost.** Lost files with unverified parity are computed twice, one partition at a time.

**Tests.** The three of test_down_worker_protection.py.
