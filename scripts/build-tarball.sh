#!/usr/bin/env bash
# Builds pipesort-VERSION-linux-ARCHITECTURE.tar.gz, which needs nothing of Debian 12 but the C library.
# Usage: build-tarball.sh BINARY OUTPUT_DIRECTORY
set -euo pipefail

binary=$1
output_directory=$2
repository=$(dirname "$0")/..
name=pipesort-$("$binary" --version | cut -d ' ' -f 2)-linux-$(uname -m)
staging_directory=$(mktemp --directory)
trap 'rm -r "$staging_directory"' EXIT
root=$staging_directory/$name

# Prints the Debian package that owns the library $1, which dpkg may know below /lib or below /usr/lib.
find_package() {
  dpkg-query --search "*$(realpath "$1" | sed 's|^/usr||')" | cut -d : -f 1
}

install_license() {
  install -D -m 644 "/usr/share/doc/$1/copyright" "$root/share/licenses/$1"
}

install -D --strip "$binary" "$root/bin/pipesort"
install "$(command -v etcd)" "$root/bin/etcd"
install_license etcd-server
for library in $(ldd "$binary" | awk '$2 == "=>" { print $3 }'); do
  package=$(find_package "$library")
  [[ $package != libc6 ]] || continue
  install -D -m 644 "$library" "$root/lib/$(basename "$library")"
  install_license "$package"
done
# Unlike RUNPATH, RPATH also applies to the dependencies of the libraries.
patchelf --force-rpath --set-rpath "\$ORIGIN/../lib" "$root/bin/pipesort"

cp -r "$repository"/{README.md,CHANGELOG.md,docs} "$root"
cp -r "$repository"/packaging/{config,systemd,alerts.yml,pipesort.bash} "$root/share"
mkdir -p "$output_directory"
tar --create --gzip --owner=0 --group=0 --file "$output_directory/$name.tar.gz" --directory "$staging_directory" "$name"
echo "$output_directory/$name.tar.gz"
