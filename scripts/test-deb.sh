#!/usr/bin/env bash
# Follows docs/deployment.md on a fresh Debian 12 under systemd, in a container without network, and then removes the
# package. It needs root, debootstrap and systemd-nspawn, so CI does not run it.
# Usage: test-deb.sh PACKAGE DIRECTORY
# DIRECTORY keeps the base system for later runs.
set -euo pipefail

package=$1
base=$2/base
root=$2/root

if [[ ! -d $base ]]; then
  debootstrap --variant=minbase --include=systemd,systemd-sysv,dbus,procps,iproute2 bookworm "$base"
fi
cp --dereference /etc/resolv.conf "$base/etc/resolv.conf"
cp "$package" "$base/pipesort.deb"
chroot "$base" apt-get install --yes --quiet=2 --download-only /pipesort.deb
rm -rf "$root"
cp --archive "$base" "$root"
cp "$(dirname "$0")/../tests/packaging/check-units.sh" "$root/"
cat >"$root/etc/systemd/system/check-units.service" <<'UNIT'
[Unit]
SuccessAction=exit
FailureAction=exit
[Service]
ExecStart=/check-units.sh
StandardOutput=file:/check-units.log
UNIT
trap 'cat "$root/check-units.log"' EXIT
systemd-nspawn --quiet --directory "$root" --register=no --keep-unit --private-network \
  --link-journal=no --bind /dev/fuse --console=pipe --boot -- systemd.wants=check-units.service
