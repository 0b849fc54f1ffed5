#!/usr/bin/env bash
# Builds pipesort-parquet-VERSION-linux-ARCHITECTURE.tar.gz: the Parquet helper that lies beside BINARY, with Arrow's
# libraries. It is unpacked into the directory of the program, of either package.
# Usage: build-parquet-tarball.sh BINARY OUTPUT_DIRECTORY
set -euo pipefail

binary=$1
output_directory=$2
helper=$(dirname "$binary")/pipesort-parquet
name=pipesort-parquet-$("$binary" --version | cut -d ' ' -f 2)-linux-$(uname -m)
root=$(mktemp --directory)
trap 'rm -r "$root"' EXIT
umask 022

install --strip "$helper" "$root"
# Arrow's installation has all libraries except those of glibc.
ldd "$helper" | awk '$2 == "=>" && $3 !~ "^(/usr)?/lib(64)?/" { print $3 }' |
  xargs --delimiter='\n' install -D -m 644 -t "$root/pipesort-parquet-libraries"
# Unlike RUNPATH, RPATH also applies to the dependencies of the libraries.
patchelf --force-rpath --set-rpath "\$ORIGIN/pipesort-parquet-libraries" "$root/pipesort-parquet"
LD_BIND_NOW=1 "$root/pipesort-parquet" read </dev/null

mkdir -p "$output_directory"
tar --create --use-compress-program='gzip --fast' --owner=0 --group=0 --file "$output_directory/$name.tar.gz" \
  --directory "$root" pipesort-parquet pipesort-parquet-libraries
echo "$output_directory/$name.tar.gz"
