#!/usr/bin/env bash
# Lints the conformance suite and its Rust and Python engines.
set -euo pipefail

cargo clippy --no-deps -p syncsim-cli --features conformance --test conformance --locked -- -D warnings
cargo fmt --manifest-path conformance/rust/Cargo.toml --check
cargo clippy --locked --manifest-path conformance/rust/Cargo.toml --target-dir target/standalone -- -D warnings

environment=target/python-linters
if [ ! -x "$environment/bin/mypy" ]; then
    python3 -m venv "$environment"
    "$environment/bin/pip" install --quiet ruff mypy
fi
sources=(conformance/python conformance/misbehaving)
"$environment/bin/ruff" format --no-cache --line-length 100 --check "${sources[@]}"
"$environment/bin/ruff" check --no-cache "${sources[@]}"
"$environment/bin/mypy" --strict --cache-dir "$environment/cache" "${sources[@]}"
