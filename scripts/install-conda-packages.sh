#!/usr/bin/env bash
# Installs the named groups of packages that Debian 12 lacks from conda-forge, each into BUILD_DIRECTORY/GROUP.
# Usage: install-conda-packages.sh BUILD_DIRECTORY GROUP...
set -euo pipefail

declare -A packages_by_group=(
  [arrow]="libparquet=25"
  [parquet-readers]="python=3.12 python-duckdb pyarrow"
  [seaweedfs]="seaweedfs=4.18"
)

for group in "${@:2}"; do
  prefix=$(realpath --canonicalize-missing "$1")/$group
  read -ra packages <<<"${packages_by_group[$group]:?unknown package group}"
  [[ $(cat "$prefix/installed" 2>/dev/null) != "${packages[*]}" ]] || continue
  command -v micromamba >/dev/null || { echo "${packages[*]} come from conda-forge; install micromamba" >&2 && exit 1; }
  micromamba create --yes --quiet --prefix "$prefix" --override-channels --channel conda-forge "${packages[@]}"
  echo "${packages[*]}" >"$prefix/installed"
done
