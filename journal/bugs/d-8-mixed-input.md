# D-8: An import mixes exports, or accepts unfinished or differing input

## Found by

Independent testing by models: connectors.

## How it showed

`import` took the files of two attempts of an export, half of a Spark job whose `_temporary` was in a parent directory,
and a differing copy among 20 mirrors.

## Cause

It ignored the content of `_SUCCESS`, checked only the last directory of a pattern, and compared only the 16 holders
that the manifest lists.

## Fix

One directory name must hold one export, with `file_count` files unless the request selects a part. A selected file that
a marker lists must exist, and the sizes must add up. Every directory below the root is checked for unfinished markers,
also behind a link. The comparison covers all holders of each source.

## Cost

A finished subdirectory is refused while a writer has `_temporary` in its parent and no `_SUCCESS`.

## Tests

`test_import_completeness.py`: `test_export_is_imported_only_as_one_whole_attempt`,
`test_unfinished_parent_directory_is_refused`, `test_every_mirrored_copy_is_compared`.
