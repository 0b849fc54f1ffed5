# Restructuring: did it change the speed?

Layers, the round's state machines, the file system interface and the single cost model were meant to change no speed. They
were written at the same time as rereading and packed blocks, so no commit has only them. The closest test is to forbid
rereading: `bench/sort_benchmark.py PROFILE --exchange direct --tls`, on tmpfs, with emulated disks and links. Both profiles ran at once on an otherwise idle
32-core machine, and the commits alternated.

| Profile | 275a192, seconds | 35404a9, seconds | Disk bytes per input byte |
| --- | --- | --- | --- |
| `ratio --nodes 8` | 69.9, 69.8, 69.8 | 67.6, 67.5, 67.5 | 3.19, 3.07 |
| `standin --nodes 4 --input-mb 600` | 28.3, 28.5, 28.4 | 27.3, 27.4, 27.4 | 3.54, 3.42 |

The time falls by 3.3 and 3.6%, and the disk bytes by 3.8 and 3.3%, because packed blocks keep more records in memory. Disks
are 98% busy in both versions, and the CPU time of the whole run is equal (medians 73.3 and 72.1 s). Nothing is left for the
restructuring to explain.
