#!/usr/bin/env bash
# The template of `syncsim init` is not a member of the workspace, so `cargo fmt` does not see it.
exec rustfmt --check --edition 2024 crates/syncsim-cli/templates/rust/{src/main.rs,tests/simulation.rs} \
  crates/syncsim-cli/templates/process/src/{protocol.rs,bin/*/main.rs}
