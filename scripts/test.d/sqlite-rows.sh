#!/usr/bin/env bash
# Tests the SQLite example in process, and then through a local farm.
set -euo pipefail
syncsim="$PWD/target/release/syncsim"
export CARGO_TARGET_DIR="$PWD/target/sqlite-rows"
export CARGO_PROFILE_DEV_DEBUG=line-tables-only
output_directory=$(mktemp -d)
trap 'rm -rf "$output_directory"' EXIT

cargo test --locked --manifest-path examples/sqlite-rows/Cargo.toml

# Usage: expect_status STATUS NAME [ARGUMENT]...
expect_status() {
  local expected=$1 name=$2 actual=0
  shift 2
  "$syncsim" run --engine examples/sqlite-rows --scenario quick --max-shrink-count 2 \
    --output-directory "$output_directory/$name" "$@" || actual=$?
  if [[ $actual -ne $expected ]]; then
    echo "the $name campaign exited with status $actual, expected $expected" >&2
    exit 1
  fi
}

expect_status 0 correct --seed-count 100
expect_status 1 unsynced --seed-count 20 --engine-option synchronous=off
expect_status 1 retry --seed-count 20 --engine-option bug=retry_not_deduplicated
