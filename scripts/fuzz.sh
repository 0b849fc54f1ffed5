#!/usr/bin/env bash
# Usage: scripts/fuzz.sh [SECONDS]
# Runs each fuzzer of tests/fuzz for SECONDS (default 5) with libFuzzer, AddressSanitizer and UndefinedBehaviorSanitizer.
# Only the parsers are compiled with them; the rest is linked from the result of `make build`. Corpora and findings are
# kept in build/fuzz, and `build/fuzz/NAME_fuzzer FILE` repeats a finding.
set -euo pipefail
cd "$(dirname "$0")/.."

export seconds=${1:-5} output=build/fuzz
parser_sources=(
  src/util/{json,json_reader,name,natural_order,units}.cpp
  src/record/{foreign_formats,input_validation,key_encoding,key_values,partial_record,text_lines}.cpp
  src/record/{formats,frames,query,schema}/*.cpp
  src/net/security/tls_record.cpp
  src/net/transport/{address,byte_stream,frame,frame_reader,handshake}.cpp
  src/storage/files/{block_checksums,manifest_layout}.cpp
  src/cli/argument_parsers.cpp
)

run_compiler() {
  clang++ -std=gnu++20 -O1 -gline-tables-only -fsanitize=fuzzer,address,undefined,float-cast-overflow \
    -fno-sanitize=vptr -fno-sanitize-recover=all "$@"
}

compile_source() {
  run_compiler -Isrc -Itests/unit -isystem build -DSPDLOG_COMPILED_LIB -DSPDLOG_FMT_EXTERNAL \
    -c "$1" -o "$output/$(basename "$1" .cpp).o"
}

run_fuzzer() {
  local name libraries=(-lprotobuf -lspdlog -lfmt -lssl -lcrypto -lisal -lz -ltomlplusplus -lhwy_contrib -lhwy)
  # Batched objects define the parsers again. The instrumented definitions come first, and the linker keeps those.
  libraries+=(-lzstd -lpugixml "-Wl,--allow-multiple-definition")
  name=$(basename "$1" _fuzzer.cpp)
  if [[ $(uname --machine) == x86_64 ]]; then libraries+=(-lIPSec_MB); fi
  run_compiler "$output/${name}_fuzzer.o" -Wl,--whole-archive "$output/parsers.a" -Wl,--no-whole-archive \
    -Wl,--start-group build/libpipesort_*.a -Wl,--end-group "${libraries[@]}" -o "$output/${name}_fuzzer" || return
  mkdir -p "$output/$name"
  if [[ -d tests/fuzz/seeds/$name ]]; then cp "tests/fuzz/seeds/$name"/* "$output/$name"; fi
  if ! "$output/${name}_fuzzer" -max_total_time="$seconds" -max_len=8192 -timeout=20 -malloc_limit_mb=64 \
    -artifact_prefix="$output/$name-" "$output/$name" >"$output/$name.log" 2>&1; then
    tail --lines=40 "$output/$name.log"
    return 1
  fi
  echo "$name: $(grep DONE "$output/$name.log")"
}

# Usage: run_in_parallel FUNCTION ARGUMENT...
run_in_parallel() {
  printf '%s\n' "${@:2}" | xargs --max-args=1 --max-procs="${JOB_COUNT:-$(nproc)}" bash -c "$1"' "$@"' bash
}

export -f run_compiler compile_source run_fuzzer
mkdir -p "$output"
rm -f "$output"/*.[oa]
run_in_parallel compile_source tests/fuzz/*_fuzzer.cpp "${parser_sources[@]}"
find "$output" -maxdepth 1 -name '*.o' ! -name '*_fuzzer.o' -exec ar rcs "$output/parsers.a" {} +
run_in_parallel run_fuzzer tests/fuzz/*_fuzzer.cpp
