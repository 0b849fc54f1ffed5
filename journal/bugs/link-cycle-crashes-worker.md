# A cycle of symbolic links outside the import roots crashed a worker

**Found by.** A model that read the code. No release has the bug.

**Symptom.** With the links `parent -> private/..` and `cycle -> parent/cycle`, and no permissions for `private`, an import
through `cycle` ended the worker.

**Cause.** After `EACCES` the worker follows a link itself, to notice one that leads below an unreadable directory of a root.
It relied on `ELOOP` to end that recursion, but the kernel stops at the unreadable directory first.

**Fix.** The resolution of one path follows at most 40 such links, like the kernel. The path then matches nothing.

**Cost.** None.

**Test.** `test_cycle_of_links_through_an_unreadable_directory_matches_nothing` in test_unusable_import_roots.py.
