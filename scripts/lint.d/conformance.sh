#!/usr/bin/env bash
# Lints the conformance suite and its Rust engine.
set -euo pipefail

cargo clippy --no-deps -p syncsim-cli --features conformance --test conformance --locked -- -D warnings
cargo fmt --manifest-path tests/conformance/rust/Cargo.toml --check
cargo clippy --locked --manifest-path tests/conformance/rust/Cargo.toml --target-dir target/standalone -- -D warnings
rustfmt --check --edition 2024 tests/conformance/process/{caught-panic,misbehaving}/program.rs
