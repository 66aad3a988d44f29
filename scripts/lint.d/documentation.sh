#!/usr/bin/env bash
# Builds the API documentation, with warnings such as broken links denied.
set -euo pipefail

RUSTDOCFLAGS="-D warnings" cargo doc --workspace --no-deps --locked --keep-going
