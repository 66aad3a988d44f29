#!/usr/bin/env bash
# Lints the standalone Cargo projects that run in the process host.
set -euo pipefail
export CARGO_TARGET_DIR="$PWD/target/process-host/lint"

for project in adapters/taskchampion/{client,server} examples/postgres/app tools/process-benchmark; do
  cargo fmt --manifest-path "$project/Cargo.toml" --check
  cargo clippy --locked --manifest-path "$project/Cargo.toml" -- -D warnings
done
