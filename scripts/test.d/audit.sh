#!/usr/bin/env bash
# Tests the audit's checks. Then audits a farm of 3 store nodes, one of 5 and the operating
# procedures at once. upgrade.sh audits an upgrade.
set -euo pipefail

python3 -m unittest discover --start-directory tests/audit/farm_audit/tests --top-level-directory tests/audit
printf '%s\n' '--duration 15s --seed 1' '--duration 15s --seed 2' '--operations --duration 1s --seed 1' |
    xargs -L 1 -P 3 bash -c 'output=$(scripts/audit "$@" 2>&1); status=$?; echo "$output"; exit $status' audit
