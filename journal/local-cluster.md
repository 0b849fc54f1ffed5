# Ports and process identity in the one-machine cluster

## Problem

`cluster start` needs about one port per worker. Tests start many clusters at once, kill workers and restart them, and
1,000 workers open so many connections that ephemeral ports are everywhere. The usual method, binding port 0 and closing
the socket, leaves a gap in which anything can take the port, and a killed worker reopens that gap for as long as it is
down.

## Options

Only the last was built. The others were rejected by reasoning, without measurement.

| Option | Why not |
| --- | --- |
| Ports below the ephemeral range, under a lock during the start | A port is unprotected while its worker is down |
| The same, with a reservation socket that all processes inherit | A process restarted later cannot inherit it |
| Workers bind port 0 and register the result | etcd and the coordinators still need fixed ports, and a restarted worker can receive a dead peer's port |
| **A random address in 127.0.0.0/8 for each cluster** | Chosen |

With its own address a cluster needs no lock and no reservation. Outgoing loopback connections have the source address
127.0.0.1, so their ports never collide with it. Only a listener on the wildcard address can, and the start probes for
those. Two clusters draw the same address with probability 1 in 16 million. The cost: the certificate must name the
address, and the status page is not at 127.0.0.1.

## Process identity

A pid in `cluster.json` can be reused, above all after a reboot. A process is signalled only if its start time in
`/proc/PID/stat` matches, and the table counts only for the boot and the directory inode that it was written for; without
the inode, `cluster stop` in a copy of the directory would stop the original.

The coordinator lists a killed worker as up until the failure timeout, so "all workers are up" does not show that a
restarted one is ready. Workers therefore register their pid, and the start compares it with the one that it spawned.

## Measured

One run each on a 32-core virtual machine whose load average from other work was about 49:

| Command, 1,000 workers with 4 disks each | Time |
| --- | --- |
| First `cluster start` | 12.6 s |
| `cluster start` with everything running | 0.4 s |
| `cluster stop` | 0.7 s |

A cluster of 3 workers starts in 0.6 s.

## Surprises

- At log level `warn`, etcd 3.4 writes a line for every request to its JSON gateway that comes with a client
  certificate. The generated configuration uses `error`.
- The first tarball bundled `libm.so.6`: looking up a library's package by file name alone did not return `libc6` first.
  It now uses the full path.
