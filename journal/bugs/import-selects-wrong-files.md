# An import duplicates or omits files

## Found by

Independent testing by models: clients.

## How it showed

With exit code 0, `--mirrored` below nested roots took copies for separate files, an absolute directory omitted a root
below it, and `part-?` omitted `part-ü`.

## Cause

An unstable sort chose the root of a path. A root with more components than the pattern was skipped. `fnmatch` ran in
the C locale.

## Fix

The outermost root counts. A directory stands for the roots below it. The match runs in `C.UTF-8`.

## Cost

On a system without that locale, wildcards still match bytes.

## Tests

`test_import_completeness.py`: `test_mirrored_import_below_nested_roots_takes_each_file_once`,
`test_absolute_directory_includes_the_roots_below_it`, `test_wildcard_matches_a_character_of_several_bytes`.
