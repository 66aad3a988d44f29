#!/usr/bin/env bash
# Runs the expected-failure test of each open bug. `--help` lists the arguments.
set -euo pipefail

exec python3 -B tests/known-issues/run.py "$@"
