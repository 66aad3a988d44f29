#!/usr/bin/env bash
# Checks the format, lints and types of the repository's Python code.
set -euo pipefail

environment=target/python-linters
[ -x "$environment/bin/pip" ] || python3 -m venv "$environment"
"$environment/bin/pip" install --quiet --disable-pip-version-check ruff==0.17.9 mypy==2.5.0

# Ruff finds the *.py files. Scripts without the extension are found by their first line.
mapfile -t executables < <(grep -rlI --exclude='*.py' '^#!/usr/bin/env python' scripts)
"$environment/bin/ruff" format --check . "${executables[@]}"
"$environment/bin/ruff" check . "${executables[@]}"

run_mypy() { "$environment/bin/mypy" --strict --cache-dir "$environment/cache" "$@"; }
run_mypy tests/audit
run_mypy tests/conformance/python tests/conformance/misbehaving
run_mypy tests/conformance/access
run_mypy tests/conformance/deployment
run_mypy tests/conformance/streams
run_mypy tests/conformance/storage-faults
run_mypy tests/conformance/mixed-clients/python
run_mypy examples/schema/python
run_mypy tests/conformance/process/python
run_mypy tests/conformance/process/rich-text/rich_text.py
run_mypy tests/conformance/process/proxy
run_mypy tests/conformance/process/runtimes/redis/server
run_mypy --ignore-missing-imports --follow-imports=skip tests/conformance/process/runtimes/mariadb/server/journal.py
run_mypy --ignore-missing-imports --allow-untyped-decorators tests/conformance/process/runtimes/fastapi/api/main.py
run_mypy tests/conformance/process/failed-read
run_mypy tests/conformance/process/outbox
run_mypy tests/conformance/process/shared-file
run_mypy tests/conformance/process/differential
run_mypy tests/conformance/process/semantics
run_mypy tests/conformance/process/send-queue
run_mypy crates/syncsim-cli/templates/phone
run_mypy scripts/find-import-cycles
run_mypy scripts/run-jobs
run_mypy scripts/update-missing-names
run_mypy scripts/benchmark-builds
run_mypy scripts/benchmark-gate
run_mypy scripts/benchmark-night
run_mypy scripts/benchmark-problems
run_mypy scripts/benchmark-process-host scripts/checkout_comparison.py
run_mypy scripts/benchmark-shrink
run_mypy scripts/benchmark-timeline
run_mypy scripts/benchmark-typescript scripts/checkout_comparison.py
run_mypy tests/platform/cpython
MYPYPATH=tests/known-issues:tests/conformance/process/python run_mypy --explicit-package-bases tests/known-issues
