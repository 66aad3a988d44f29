#!/usr/bin/env bash
# Checks the format and lints of the Rust code outside the workspace.
set -euo pipefail

# One directory and one profile, so that the projects share their checked dependencies.
export CARGO_TARGET_DIR="$PWD/target/lint-standalone"
export CARGO_PROFILE_DEV_OPT_LEVEL=0 CARGO_PROFILE_DEV_DEBUG=false

# Usage: lint_project DIRECTORY [CLIPPY_OPTION]...
lint_project() (
  # Cargo reads a project's .cargo/config.toml only from within its directory.
  cd "$1"
  cargo fmt --check
  cargo clippy "${@:2}" -- -D warnings
)

rustfmt --check --edition 2024 crates/syncsim-cli/templates/rust/{src/main.rs,tests/simulation.rs} \
  crates/syncsim-cli/templates/process/src/{protocol.rs,bin/*/main.rs} \
  tests/conformance/process/{caught-panic,misbehaving}/program.rs
for project in adapters/{yrs,loro,automerge} adapters/{loro,automerge}/rich-text adapters/taskchampion/{client,server} examples/{sqlite-rows,postgres/app} \
  tests/conformance/rust tools/process-benchmark; do
  lint_project "$project" --locked --all-targets
done
lint_project tools/peer-benchmark --all-targets
# Clippy does not link, so it does not need the C++ build of libFuzzer.
lint_project tests/fuzz --locked --no-default-features
