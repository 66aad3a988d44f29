#!/usr/bin/env bash
# Runs the conformance suite and the tests of the stdio protocol, the TypeScript SDK and its adapters.
set -euo pipefail

scripts/require-program "${CHROMIUM:-chromium}" chromium fonts-dejavu-core
hosts/javascript/node_modules/.bin/esbuild --bundle --platform=node hosts/javascript/test/src/http-parser.test.ts | node
scripts/require-program gdb gdb
scripts/require-program go golang-go
SYNCSIM_WASM_TOOLCHAIN=$(scripts/install-target-toolchain)
export SYNCSIM_WASM_TOOLCHAIN
export CARGO_TARGET_DIR="$PWD/target"
cargo test --workspace --locked --test conformance
