#!/usr/bin/env bash
set -euo pipefail
export CARGO_TARGET_DIR="$PWD/target/peer-benchmark"
cd tools/peer-benchmark
cargo fmt --check
cargo clippy --all-targets -- -D warnings
