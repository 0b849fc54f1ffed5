# Open: a rebuild beside two hung disks

**Found by.** An independent tester of the sort's fixes, which is a model.

| Symptom | Cause |
| --- | --- |
| A rebuild waits for one hung disk after another has recovered (regression) | By the code, `wait_or_replace_column` keeps a suspect source |

**Fix.** None has been tried.

**Tests.** None.
