#!/usr/bin/env bash
# Installs SeaweedFS, the real S3 server of the integration tests, from conda-forge. Needs micromamba.
# Usage: install-seaweedfs.sh BUILD_DIRECTORY
set -euo pipefail

prefix=$(realpath --canonicalize-missing "$1")/seaweedfs
[[ -x $prefix/bin/weed ]] || micromamba create --yes --quiet --prefix "$prefix" --channel conda-forge seaweedfs=4.18
