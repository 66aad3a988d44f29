#!/usr/bin/env bash
# Opens report.html in headless Chromium.
set -euo pipefail

if ! command -v "${CHROMIUM:-chromium}" >/dev/null; then
  if [[ $EUID -ne 0 && -z ${CI:-} ]]; then
    echo "error: the browser test of report.html needs Chromium; install it, or set CHROMIUM to its path." >&2
    exit 1
  fi
  as_root=()
  [[ $EUID -eq 0 ]] || as_root=(sudo)
  "${as_root[@]}" apt-get update -qq
  "${as_root[@]}" apt-get install -y -qq --no-install-recommends chromium fonts-dejavu-core >/dev/null
fi
cargo test --locked --workspace --test browser
