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

An export checked its directory once for each step, and then used paths. So a local user who exchanged the directory for a
link made the worker write elsewhere. With a limited token, each call of an export that opens or changes an entry now
resolves its path by `openat2` with `RESOLVE_NO_SYMLINKS`. That costs one or two more calls each. `stat` and listings still
follow such a link, so an error message can name a file behind it.

## Tests

`test_token_links.py`, `SymlinkRefusalTest`, and `FileStoreTest.ImportHasThePathOfTheFileThatWasOpened`.
