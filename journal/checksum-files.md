# Checksums beside raw data files

## Problem

Dataset files must stay raw records, so that other programs can read them, and yet a flipped bit must not reach a sort
or a client. A file may count as written only when it would survive a power loss.

## Block size

The first version had one CRC-32 per 64 KiB, and a read was extended to whole blocks. The guess was that callers would
pick aligned chunks. With 100-byte records the smallest aligned chunk is 1,638,400 bytes, and the planner chooses about
1.3 MB for slow disks, so every chunk fetched one block more than it needed. It showed up as disks reading more than
input plus spill.

Measured: bytes read by an in-memory sort of 200 MB of generated input, sampling included, on 2 nodes with emulated
50 MB/s disks and 1 ms seeks, one run each.

| Block | Smallest aligned chunk | Bytes read | Checksums per 2 GB |
| --- | --- | --- | --- |
| 64 KiB | 1,638,400 | 221.2 MB | 122 kB |
| 16 KiB (chosen) | 409,600 | 210.2 MB | 488 kB |
| 4 KiB (not built) | 102,400 | | 2 MB |

A reader keeps a file's checksums in memory, which is why 4 KiB was not tried: it would take almost 1% of a 256 MiB
worker from retained runs, and 16 KiB already allows aligned chunks. Imported files have no checksums and never paid this.

## Making a file complete

Named temporary files would need cleanup after every crash, and a late write could recreate the directory of an
abandoned dataset. Files are therefore anonymous (`O_TMPFILE`) until the commit, which is the only step that touches a
directory and so the only one that has to be ordered against deletion. The commit links a temporary name before the
fsync and renames afterwards, because fsync of a directory need not persist the link count of a file in it.

The price is four requests per file that move the head: the checksum write, two file syncs and a directory sync. `put` of
1.2 GB with 2 replicas on 8 `standin` nodes makes 32 files of 2.3 MB per disk, and took 5.41 s and 5.58 s under emulation
against a disk bound of 3.75 s. Five seeks per file, with the one for the data, account for 1.3 s of the difference. The
cost does not grow with the data, since a node has about 64 files of any size. Sharing directory syncs between files
would save at most one seek of the five, and was not built.

## A race found by review

Commands run on their own thread, and can be delayed by a slow disk. A delayed publish lists the files of the manifest
as it was, so it would have deleted a replica that a repair had written and committed in the meantime. A publish now
spares files that were completed after the command arrived.
