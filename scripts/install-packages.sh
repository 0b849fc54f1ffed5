#!/usr/bin/env bash
# Installs the missing Debian 12 packages of the named groups: build, bench, test, lint, package.
set -euo pipefail

declare -A packages_by_group=(
  [build]="g++ cmake ninja-build pkg-config protobuf-compiler libprotobuf-dev libssl-dev libspdlog-dev libfmt-dev
    libasio-dev libisal-dev zlib1g-dev libhwy-dev libcpp-httplib-dev libtomlplusplus-dev libcli11-dev
    nlohmann-json3-dev prometheus-cpp-dev libgtest-dev libgmock-dev libbenchmark-dev libfuse3-dev fuse3
    tao-pegtl-dev libzstd-dev libcurl4-openssl-dev libpugixml-dev etcd-server"
  [bench]="fio iproute2 python3-numpy xfsprogs"
  [test]="python3 liblz4-1 python3-pytest python3-pytest-xdist python3-numpy python3-yaml python3-jsonschema python3-crc32c
    python3-selenium chromium chromium-driver bindfs etcd-client prometheus
    openssl zstd xfsprogs e2fsprogs nftables iproute2 libfaketime"
  [lint]="git clang libclang-rt-14-dev clang-format clang-tidy flake8 mypy shellcheck"
  [package]="dpkg-dev patchelf etcd-client libstdc++-12-pic"
)
if [[ $(uname --machine) == x86_64 ]]; then packages_by_group[build]+=" libipsec-mb-dev"; fi

run_as_root() {
  if ((EUID == 0)); then "$@"; else sudo "$@"; fi
}

missing_packages=()
for group in "$@"; do
  for package in ${packages_by_group[$group]:?unknown package group}; do
    if [[ $(dpkg-query --show --showformat='${db:Status-Status}' "$package" 2>/dev/null) != installed ]]; then
      missing_packages+=("$package")
    fi
  done
done
((${#missing_packages[@]} > 0)) || exit 0

echo "Installing: ${missing_packages[*]}" >&2
run_as_root apt-get update
run_as_root env DEBIAN_FRONTEND=noninteractive apt-get install --yes --no-install-recommends "${missing_packages[@]}"

# Debian starts an unauthenticated etcd and Prometheus on installation. pipesort needs only their programs.
for package in "${missing_packages[@]}"; do
  if [[ $package =~ ^(etcd-server|prometheus)$ && -d /run/systemd/system ]]; then
    run_as_root systemctl disable --now "${package%-server}.service"
  fi
done
