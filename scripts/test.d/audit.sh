#!/usr/bin/env bash
# Tests the audit's checks, then audits a farm of 3 store nodes and one of 5, and beside them the
# operating procedures. upgrade.sh audits an upgrade.
set -euo pipefail

python3 -m unittest discover --start-directory tests/audit/farm_audit/tests --top-level-directory tests/audit
scripts/audit --operations --duration 1s --seed 1 &
operations_audit=$!
trap 'kill "$operations_audit" 2>/dev/null || true' EXIT
scripts/audit --duration 15s --seed 1
scripts/audit --duration 15s --seed 2
wait "$operations_audit"
