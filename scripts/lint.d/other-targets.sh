#!/usr/bin/env bash
# Type-checks the SDK for wasm32 and for macOS, whose code no test on Linux compiles.
set -euo pipefail
export CARGO_TARGET_DIR="$PWD/target/other-targets"

check_sdk() {
  local toolchain
  toolchain=$(scripts/install-target-toolchain "$1")
  PATH="$toolchain:$PATH" cargo clippy --locked --package syncsim --target "$1" -- -D warnings
}

check_sdk wasm32-unknown-unknown
# Nothing is linked, so `true` can replace the C tools that the build scripts of dependencies call.
CC_aarch64_apple_darwin=true AR_aarch64_apple_darwin=true SDKROOT=/ check_sdk aarch64-apple-darwin
