# An open root of a mount never listed a later dataset

**Found by.** An independent tester of the clients, which is a model. Release 0.4.1 has it too.

**Symptom.** A watcher that polled `os.listdir(descriptor)` on the mount point never saw a new dataset, although that call rewinds.

**Cause.** A directory was listed only when it was opened.

**Fix.** A read of the root or of `.local` from offset 0 asks the leader again, unless it is the first, and follows the open within a second.
The directory of a dataset keeps its entries, as the manual promises. Listing only at the read was rejected: the kernel locks a directory during
a read but not during an open, so without a leader one `ls` would hold up the others.

**Cost.** One request for each rewind. Without a leader, it waits and fails like a lookup, and a second rewound listing cannot be killed meanwhile.

**Test.** `test_rewound_root_lists_the_current_datasets` in test_mount.py.
