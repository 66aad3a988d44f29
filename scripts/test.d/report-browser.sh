#!/usr/bin/env bash
# Opens report.html in headless Chromium.
set -euo pipefail

scripts/require-program "${CHROMIUM:-chromium}" chromium fonts-dejavu-core
cargo test --locked --workspace --test browser
