#!/usr/bin/env bash
# Checks the workspace's dependencies against deny.toml.
set -euo pipefail

prefix=$PWD/target/cargo-deny
PATH="$PATH:$prefix/bin"
if ! command -v cargo-deny >/dev/null; then
  if command -v micromamba >/dev/null; then
    scripts/install-conda-packages "$prefix" cargo-deny=0.19.0
  else
    cargo install --locked --root "$prefix" cargo-deny@0.19.0
  fi
fi
cargo deny --locked check licenses bans sources
