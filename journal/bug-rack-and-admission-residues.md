# Open: admission, rebuilds and the minimum memory

**Found by.** An independent tester of the sort's fixes, which is a model.

| Symptom | Cause |
| --- | --- |
| A rebuild waits for one hung disk after another has recovered (regression) | By the code, `wait_or_replace_column` keeps a suspect source |
| A lost worker and a failover during sampling fail a sort for space | The new leader admits it again |

**Fix.** None has been tried.

**Tests.** None.
