# Repeated jobs reported a success that no longer held

**Found by.** An independent tester of the clients, which is a model.

| A repetition exited with 0 | Cause | Fix |
| --- | --- | --- |
| `import --parity`, after a withdrawal beside a missing root | One skipped root exempted its whole worker | The manifest stores each file's root, and a listing names its complete roots |
| The same, after a correction on a worker without a usable disk | A transient error of the listing counted as a dead worker | A file with an I/O error is compared by its `stat`. After any other transient error, the client repeats the check |
| `export`, after `cp -p` of an older file | Only newer mtimes counted | `_SUCCESS` stores a fingerprint of the mtimes |
| `verify` of an unavailable dataset | Only the health of outputs was checked | That of its inputs is checked too |

Three cases, from an independent tester of the connectors, are open and were not tried. A rerun skips a root without read
permission. It fails for an unreadable directory that a wildcard matches, even if no file came from there. With `--shared`,
it misses a write through a mapping on a tmpfs.

**Cost.** A path for each root in the manifest.

**Tests.** test_unusable_import_roots.py and test_export_checks.py.
