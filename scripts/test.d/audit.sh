#!/usr/bin/env bash
# Tests the audit's checks, then audits a farm of 3 store nodes and one of 5.
set -euo pipefail

python3 -m unittest discover --start-directory tests/audit/farm_audit/tests --top-level-directory tests/audit
scripts/audit --duration 15s --seed 1
scripts/audit --duration 15s --seed 2
