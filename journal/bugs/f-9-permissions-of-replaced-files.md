# F-9: `get` changed the group, ACL and mode of a file that it replaced

**Found by.** Independent testers of the user's commands, the guards, the connectors and the leads, which are models.

**Symptom.** Members of the user's primary group could read records that had been limited to another group. `sort-file
--replace` reset the mode to 0600.

**Cause.** Only the mode was passed to `open`, where the umask applied to it.

**Fix.** The new file is private while it is written. Before its sync, `inherit_permissions` copies the owner, group,
ACL and mode, and removes an ACL that came from the directory. If the group cannot be set, the file keeps only the
permissions that every user had.

**Cost.** A few system calls for each replaced file.

**Tests.** `test_replaced_file_keeps_its_owner_group_and_mode` and `test_replaced_file_keeps_its_acl_and_gains_none`,
which fail on 0.4.1 for both commands.
