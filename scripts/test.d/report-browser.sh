#!/usr/bin/env bash
# Opens report.html, compare.html and the page of `history` in headless Chromium and Firefox.
set -euo pipefail

scripts/require-program "${CHROMIUM:-chromium}" chromium fonts-dejavu-core
scripts/require-program "${FIREFOX:-firefox-esr}" firefox-esr fonts-dejavu-core
cargo test --locked --workspace --test browser
