#!/usr/bin/env bash
# Runs the load generator at a small scale. It fails on a wrong verdict or a lost result, never on speed.
set -euo pipefail

load() { target/release/syncsim-farm-load "$@"; }

load failover --worker-count 20 --result-rate 1000 --round-count 1
load replacement --worker-count 20 --result-rate 1000 --round-count 1
load retention --worker-count 20 --result-rate 1000 --verdict-count 50000
load backlog --worker-count 20 --team-count 3 --campaign-count 5 --duration 1s
load gates --worker-count 20 --gate-count 3 --build-time 100ms --duration 1s
load night --worker-count 20 --slow-worker-count 2 --seed-count 100 --time-scale 200
load fleet-loss --worker-count 20 --execution-time 1s --replacement-count 1
load pull-requests --worker-count 20 --team-count 2 --time-scale 200 --duration 1m --burst-count 1
