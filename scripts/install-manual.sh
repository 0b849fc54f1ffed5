#!/usr/bin/env bash
# Copies the manual and the files that it links to. They keep their relative paths, so the links work in a package.
# Usage: install-manual.sh OUTPUT_DIRECTORY
set -euo pipefail

mkdir -p "$1"
output_directory=$(realpath "$1")
cd "$(dirname "$0")/.."
cp --recursive --parents --no-preserve=mode --target-directory "$output_directory" \
  README.md CHANGELOG.md docs journal proto packaging/{config,alerts.yml}
