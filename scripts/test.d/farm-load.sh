#!/usr/bin/env bash
# Runs the load generator at a small scale. It fails on a wrong verdict or a lost result, never on speed.
set -euo pipefail

load() { target/release/syncsim-farm-load "$@"; }

load failover --worker-count 20 --result-rate 1000 --round-count 1
load replacement --worker-count 20 --result-rate 1000 --round-count 1
load retention --worker-count 20 --result-rate 1000 --verdict-count 50000
