#!/usr/bin/env bash
# Runs the Rust and TypeScript templates and the Python engine of the first release, unchanged, on this SDK.
set -euo pipefail

export CARGO_TARGET_DIR="$PWD/target/released-engines"
directory=$(mktemp -d)
trap 'rm -rf "$directory"' EXIT
# Another script may link target/release again while this one runs.
mkdir "$directory/bin"
cp target/release/syncsim{,-reference-runner,-stdio-runner} "$directory/bin"
syncsim="$directory/bin/syncsim"
scripts/extract-release "$directory"
cd "$directory"

# Each project is what `syncsim init` of that release wrote, including its copy of the SDK.
mv crates/syncsim-cli/templates/rust rust
mv sdk/typescript/template typescript
for name in Cargo.toml Cargo.lock; do mv "rust/$name.template" "rust/$name"; done
sed -i.original 's/PROJECT_NAME/released/' rust/Cargo.{toml,lock} typescript/{package.json,src/engine.ts}
mkdir -p rust/vendor/syncsim typescript/.syncsim
mv crates rust/vendor/syncsim
mv sdk/typescript typescript/.syncsim/sdk
"$syncsim" init rust --update-sdk
"$syncsim" init typescript --language typescript --update-sdk
(cd typescript && npm install --silent --no-audit && npx tsc --noEmit)

run_campaign() { "$syncsim" run --engine "$1" --scenario "$2" --seed-count "$3" --jobs 4 --timeout 20m; }
run_campaign rust rust/scenario.toml 100
run_campaign typescript typescript/scenario.toml 8
run_campaign conformance/python quick 8
