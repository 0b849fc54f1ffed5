# Packages

## etcd in the .deb

Recommending `etcd-server` made `apt` start an etcd without authentication on every host, on the ports that ours needs.
`Suggests` would only move that to the three etcd hosts. Masking another package's unit breaks hosts that use it, and the order
of configuration decides whether it starts first. So the package carries Debian's two programs in `/usr/lib/pipesort`. The price
is that a security update of etcd needs a new package.

## glibc 2.34

Of the tarball's files, only `libgcc_s` (`_dl_find_object`, 2.35) and `libstdc++` (`arc4random`, 2.36) needed more.

| Option | Result |
| --- | --- |
| The host's `libstdc++` | RHEL 9 has that of GCC 11, which lacks `GLIBCXX_3.4.30`. Not tried |
| Bundle glibc and its loader | The host's NSS modules and `/proc/self/exe` would no longer fit. Not tried |
| Link `libstdc++_pic.a` with our own `arc4random` | Undefined references: the archive lacks `compatibility.o` |
| **Link `libstdc++.a` with the version script of that package** | Works. About 90 symbols differ from Debian's library, and no bundled library needs one |

`libgcc_s` comes from the host. The build fails if any file needs a later glibc, or a symbol is unresolved. Once, by hand, the
tarball ran `cluster start --tls`, `generate`, `sort`, `verify`, `export`, `get` and `sort-file` in a chroot of conda-forge's
`sysroot_linux-64=2.34` with the `libgcc_s` of GCC 11.4, under `LD_BIND_NOW=1`.

## systemd

`scripts/test-deb.sh` boots Debian 12 with systemd 252 in `systemd-nspawn`. It checks installation, start in the wrong order, a
bad configuration, `SIGKILL` of each service, stop, reinstallation and purge. The tarball's units, SELinux and RHEL itself have not
been run.

## A full etcd

Prometheus could scrape etcd, but that needs either a port without authentication or a certificate that can write the catalog.
So each coordinator reports the largest database of any member. Standbys do too, since a full etcd may leave no leader. The status
of etcd 3.4 does not include the quota, so the alert repeats the figure of `etcd.yaml`.

`PipesortNoRecentSort` compared with a series that exists only after a success. A second rule covers its absence.
