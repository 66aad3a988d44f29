#!/usr/bin/env bash
set -euo pipefail
export CARGO_TARGET_DIR="$PWD/target/standalone"
cd examples/sqlite-rows
cargo fmt --check
cargo clippy --locked --all-targets -- -D warnings
