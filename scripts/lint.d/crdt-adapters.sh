#!/usr/bin/env bash
set -euo pipefail
export CARGO_TARGET_DIR="$PWD/target/standalone"
for adapter in yrs loro automerge; do
  cargo fmt --manifest-path "adapters/$adapter/Cargo.toml" --check
  cargo clippy --manifest-path "adapters/$adapter/Cargo.toml" --locked --all-targets -- -D warnings
done
