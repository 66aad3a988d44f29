#!/usr/bin/env bash
# Runs the conformance suite and the tests of the stdio protocol, the TypeScript SDK and its adapters.
set -euo pipefail

scripts/install-npm-packages sdk/typescript
cargo test --release --locked -p syncsim-cli --features conformance --test conformance
