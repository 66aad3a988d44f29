#!/usr/bin/env bash
# Builds a runner for wasm32 and runs the executor's tests on it.
set -euo pipefail

SYNCSIM_WASM_TOOLCHAIN=$(scripts/install-target-toolchain)
export SYNCSIM_WASM_TOOLCHAIN
# `--workspace` selects the same features as the other tests, so nothing is compiled twice.
cargo test --workspace --locked --test wasm
