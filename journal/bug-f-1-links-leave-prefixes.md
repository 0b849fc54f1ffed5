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

A link that an operator has made on purpose needs a prefix for its target. The checks use paths, so by reading, a local
user who exchanges a directory for a link between a check and the next system call is not stopped. Ending that needs
`openat2` for every call below a root, which was not tried.

## Tests

`test_token_links.py`.
