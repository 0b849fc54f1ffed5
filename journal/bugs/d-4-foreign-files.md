# D-4: Users' files are deleted because of their names

## Found by

Independent testing by models: connectors.

## How it showed

`unexport` and `export` deleted a consumer's `part-0000000-000000000000000.totals.dat`, and a producer's unfinished
directory.

## Cause

The pattern `part-[0-9]*-[0-9]*.dat` matches any text, and any `_INCOMPLETE` counted as an export.

## Fix

A file belongs to an export only if it is regular, has exactly the digits that pipesort writes, and is listed by
`_SUCCESS`. An `_INCOMPLETE` cannot list files that are yet to be published, so it lists the foreign ones instead. That
keeps an interrupted removal right. A marker without `format_version` is that of another program.

## Cost

Release 0.2.0 wrote an empty `_INCOMPLETE`, so its unfinished exports must be removed by hand.

## Tests

`test_export_ownership.py`: `test_file_that_the_marker_does_not_list_is_foreign`,
`test_unfinished_directory_of_a_producer_is_no_export`.
`ExportReplacementTest.RemovalThatIsInterruptedAtAnyRenameLeavesUnlistedFiles`.
