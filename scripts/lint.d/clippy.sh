#!/usr/bin/env bash
# Checks the workspace's format, lints and API documentation, with warnings such as broken links denied.
set -euo pipefail

# In the default directory, Cargo's lock would make this wait for the tests' build, and that for this.
export CARGO_TARGET_DIR="$PWD/target/lint"
export CARGO_PROFILE_DEV_OPT_LEVEL=0 CARGO_PROFILE_DEV_DEBUG=false
cargo fmt --all --check
cargo clippy --workspace --locked --all-targets -- -D warnings
# `--all-targets` omits the suites that need other tools.
cargo clippy --workspace --locked --test browser --test conformance --test wasm -- -D warnings
RUSTDOCFLAGS="-D warnings" cargo doc --workspace --no-deps --locked --keep-going
