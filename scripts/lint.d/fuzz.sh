#!/usr/bin/env bash
# Lints the fuzz targets without instrumentation.
set -euo pipefail
export CARGO_TARGET_DIR="$PWD/target/standalone"
cd tests/fuzz
cargo fmt --check
# Clippy does not link, so it does not need the C++ build of libFuzzer.
cargo clippy --locked --no-default-features -- -D warnings
