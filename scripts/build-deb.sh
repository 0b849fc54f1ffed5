#!/usr/bin/env bash
# Builds pipesort_VERSION_ARCHITECTURE.deb. The package enables no service, since each needs its configuration first.
# Usage: build-deb.sh BINARY OUTPUT_DIRECTORY
set -euo pipefail

binary=$1
output_directory=$2
repository=$(dirname "$0")/..
packaging=$repository/packaging
staging_directory=$(mktemp --directory)
trap 'rm -r "$staging_directory"' EXIT
root=$staging_directory/debian/pipesort
umask 022

# pipesort and pipesort-etcdctl look for etcd and etcdctl beside themselves.
programs=$root/usr/lib/pipesort
install -D --strip "$binary" "$programs/pipesort"
install -t "$programs" /usr/bin/{etcd,etcdctl} "$packaging/pipesort-etcdctl"
install -d "$root/usr/bin"
ln --symbolic --target-directory "$root/usr/bin" ../lib/pipesort/{pipesort,pipesort-etcdctl}
install -D -m 644 /usr/share/doc/etcd-server/copyright "$root/usr/share/doc/pipesort/copyright.etcd"
install -D -m 644 -t "$root/lib/systemd/system" "$packaging"/systemd/*
install -D -m 644 "$packaging/pipesort.bash" "$root/usr/share/bash-completion/completions/pipesort"
install -D -m 644 -t "$root/usr/share/pipesort" "$packaging"/config/* "$packaging/alerts.yml"
"$repository/scripts/install-manual.sh" "$root/usr/share/doc/pipesort"
install -d "$root/etc/pipesort"
install -D -t "$root/DEBIAN" "$packaging"/debian/{postinst,prerm,postrm}
install -m 644 -t "$staging_directory/debian" "$packaging/debian/control"

version=$("$binary" --version | cut -d ' ' -f 2)
(
  cd "$staging_directory"
  printf 'pipesort (%s) bookworm; urgency=medium\n\n  * See CHANGELOG.md.\n\n -- %s  %s\n' \
    "$version" "$(sed -n 's/^Maintainer: //p' debian/control)" "$(date --rfc-email)" >debian/changelog
  dpkg-shlibdeps "$programs"/{pipesort,etcd,etcdctl}
  dpkg-gencontrol -P"$root" -Vetcd:Source="$(dpkg-query --show --showformat="etcd (= \${source:Version})" etcd-server)"
)
mkdir -p "$output_directory"
dpkg-deb --root-owner-group --build "$root" "$output_directory"
