#!/usr/bin/env bash
# Builds pipesort-VERSION-linux-ARCHITECTURE.tar.gz, which needs only glibc 2.34 and libgcc_s of its host.
# Usage: build-tarball.sh BINARY OUTPUT_DIRECTORY
set -euo pipefail

binary=$1
output_directory=$2
repository=$(dirname "$0")/..
max_glibc_version=2.34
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
install -t "$root/bin" /usr/bin/{etcd,etcdctl} "$repository/packaging/pipesort-etcdctl"
install_license etcd-server
# A worker loads libcurl when it first uses an object store.
libcurl=$(gcc -print-file-name=libcurl.so.4)
for library in "$libcurl" $(ldd "$binary" "$libcurl" | awk '$2 == "=>" { print $3 }' | sort --unique); do
  package=$(find_package "$library")
  [[ $package != libc6 && $package != libgcc-s1 ]] || continue
  install -D -m 644 "$library" "$root/lib/$(basename "$library")"
  install_license "$package"
done
# Debian's libstdc++ needs glibc 2.36 for arc4random(), so its static archive is linked with that function.
gcc -shared -fPIC -O2 -s -o "$root/lib/libstdc++.so.6" -shared-libgcc "$repository/packaging/arc4random.c" \
  -Wl,-soname,libstdc++.so.6,-z,defs,-z,relro,--version-script="$(gcc -print-file-name=libstdc++_pic.map)" \
  -Wl,--whole-archive "$(gcc -print-file-name=libstdc++.a)" -Wl,--no-whole-archive -lm
glibc_version=$(objdump --private-headers "$root"/bin/{pipesort,etcd,etcdctl} "$root"/lib/* |
  grep --only-matching --perl-regexp ' GLIBC_\K\S+' | sort --version-sort | tail -n 1)
if [[ $glibc_version != "$max_glibc_version" ]]; then
  echo "the programs need glibc_version=$glibc_version, expected $max_glibc_version" >&2
  exit 1
fi
# Unlike RUNPATH, RPATH also applies to the dependencies of the libraries.
patchelf --force-rpath --set-rpath "\$ORIGIN/../lib" "$root/bin/pipesort"
# The archive lacks some symbol versions of older compilers. This fails if a library needs one.
LD_BIND_NOW=1 "$root/bin/pipesort" --version >/dev/null

"$repository/scripts/install-manual.sh" "$root"
cp -r "$repository"/packaging/{config,systemd,alerts.yml,pipesort.bash} "$root/share"
sed --in-place --regexp-extended 's#/usr/(bin|lib/pipesort)/#/opt/pipesort/bin/#; s#/usr/share/doc/#/opt/#' \
  "$root"/share/systemd/*
mkdir -p "$output_directory"
tar --create --gzip --owner=0 --group=0 --file "$output_directory/$name.tar.gz" --directory "$staging_directory" "$name"
echo "$output_directory/$name.tar.gz"
