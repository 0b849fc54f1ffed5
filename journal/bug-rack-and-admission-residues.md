# Open: replacements on racks, admission and rebuilds

**Found by.** An independent tester of the sort's fixes, which is a model.

| Symptom | Cause |
| --- | --- |
| A merge during a drain, or beside a worker without `rack`, ends rack protection for good | `must_keep_rack_protection` returns false, and nothing sets the flag again |
| With a rack down, a replacement that asks for fewer replicas fails (regression) | `PreCommit::check_protection` requires the previous tolerance |
| A merge fails if failure domains span racks (regression) | `halve_racks` has no layout for them |
| A replacement fails late if a rack has full disks (regression) | `find_full_disks` counts domains, not racks |
| `generate --parity --replace` fails late for space (regression) | It reserves for wide parity groups |
| A rebuild waits for one hung disk after another has recovered (regression) | By the code, `wait_or_replace_column` keeps a suspect source |
| A lost worker and a failover during sampling fail a sort for space | The new leader admits it again |
| A worker with 48 MiB reaches 52,520 KiB | Unknown |

**Fix.** None has been tried.

**Tests.** The first three have expected failures in test_replacement_racks.py. The others have no test.
