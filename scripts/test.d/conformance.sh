#!/usr/bin/env bash
# Runs the conformance suite and the tests of the stdio protocol, the TypeScript SDK and its adapters.
set -euo pipefail

scripts/require-program "${CHROMIUM:-chromium}" chromium fonts-dejavu-core
scripts/install-npm-packages hosts/javascript{,/probes} adapters/{automerge-repo,evolu,hocuspocus,pouchdb/client,pouchdb/server,rxdb,tinybase} adapters/yjs{,/13.5.10,/13.5.11}
hosts/javascript/node_modules/.bin/esbuild --bundle --platform=node hosts/javascript/test/src/http-parser.test.ts | node
scripts/require-program gdb gdb
scripts/require-program go golang-go
SYNCSIM_WASM_TOOLCHAIN=$(scripts/install-target-toolchain)
export SYNCSIM_WASM_TOOLCHAIN
export CARGO_TARGET_DIR="$PWD/target"
cargo test --workspace --locked --features syncsim-cli/conformance --test conformance
