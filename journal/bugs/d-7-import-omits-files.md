# D-7: An import omits files and exits with 0

## Found by

Independent testing by models: connectors, jobs and operator.

## How it showed

The dataset lacked the files of a root behind a symbolic link, of an unmounted disk, of a worker that was removed
meanwhile, or of one that a duplicate had displaced.

## Cause

- A pattern was resolved only up to its first wildcard.
- An empty mount point is a directory.
- A restarted job did not know its first listing.
- A name was protected only while its worker was connected, and a new leader has no connections.

## Fix

- An absolute pattern is expanded as by a shell until it enters a root.
- A root is suspect if it contains the directory of a failed disk, or shares more leading components with it than with
  any usable one. The import then needs an expected count. After a tester's finds, dangling links in `disks` are
  resolved, and the listing itself checks that the disks below a root exist.
- A worker stores the mount point of each root on its disks, at its start and in each import and export. A root whose
  mount point has gone is suspect too, and is no usable export root. A marker file in the root was rejected, because
  pipesort must not write into an import root.
- The job commits its file counts, and fails if a restart finds fewer.
- A name is protected while its worker is live or awaited. The catalog stores the disk IDs, so that a restart with
  another address is still recognized.

## Rejected and failed attempts

A suspect root first gave exit code 2. The chaos checker rejected that, since the request is valid. It gives 1, like a
worker that is down.

## Cost

One more commit for each import. Another machine can take over a name only after `failure_timeout`. An unmounted file
system that is near none of the worker's disks still looks empty if its mount point lies below the root, or if the
worker has never seen it. A volume that was never seen leaves no trace.

Remembering the mounts below a root was rejected without a trial, because no rule is right for them. A site that mounts each
night's delivery at one of `ROOT/a` and `ROOT/b` shows the worker exactly what the expected failure
`test_unmounted_volume_below_a_root_is_no_empty_directory` does: an empty directory that was a mount point with input. Its
imports are correct, and 0.4.1 accepts them. Only the user knows the difference, and states it with `--expect-files`, or by
making each volume a root.

## Tests

`test_import_completeness.py`: `test_absolute_pattern_enters_a_root_through_a_link_that_a_wildcard_matches`,
`test_mount_point_of_an_unmounted_disk_is_no_empty_root`, `test_restarted_import_needs_the_files_of_its_first_listing`,
`test_mount_point_of_a_volume_without_a_disk_is_no_empty_root`,
`test_second_worker_with_a_name_does_not_displace_the_first_after_a_failover`.
