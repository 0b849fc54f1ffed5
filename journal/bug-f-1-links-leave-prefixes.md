# F-1: A symbolic link leads a limited token to another team's files

## Found by

Independent testing by models: guards.

## How it showed

With a link in its own directory, a client imported, removed and replaced files outside its prefixes.

## Cause

The coordinator compared the text of the request, and the worker, which resolves the links, did not know the prefixes.

## Fix

The job stores the prefixes. The worker checks each link that an import follows, each listed file, and the export
directory at each step. Links in place of exported files, markers, backups and staging directories are foreign entries,
so that a backup cannot hard-link their targets.

## Cost

A link that an operator has made on purpose needs a prefix for its target. An import needs `/proc`.

## A link that is swapped in after the check

An import resolved a path and then opened it, so a link that appeared in between registered another team's inode under a
permitted path. The path now comes from the open descriptor, and the roots and prefixes apply to that.

An export checks its directory once for each step, and then uses paths. By reading, a local user who exchanges the
directory for a link during a step is not stopped. Ending that needs every call of an export to be relative to a
descriptor, which was not tried.

## Tests

`test_token_links.py`, and `FileStoreTest.ImportHasThePathOfTheFileThatWasOpened`.
