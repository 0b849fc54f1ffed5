#!/usr/bin/env bash
# Sorts 1.2 GB on a local cluster that has 512 MiB of memory in all, verifies the result, and removes the cluster.
# Usage: demo.sh BINARY PARENT_DIRECTORY
set -euo pipefail

binary=$1
directory=$(mktemp --directory "$2/demo.XXXXXX")
export PIPESORT_CLUSTER=$directory/client.toml

run_step() {
  printf '\n$ pipesort %s\n' "$*"
  "$binary" "$@"
}

stop_cluster() {
  local exit_code=$?
  if [[ -e $PIPESORT_CLUSTER ]]; then run_step cluster stop --directory "$directory"; fi
  if ((exit_code == 0)); then rm -r "$directory"; else echo "The logs are in $directory" >&2; fi
}
trap stop_cluster EXIT

run_step cluster start --directory "$directory" --nodes 4 --memory 128MiB
run_step generate input --records 12000000 --distribution heavy-keys --replicas 1
run_step sort input output --job-id demo
run_step status demo
run_step verify output --input input
run_step ls
