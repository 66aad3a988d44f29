#!/usr/bin/env bash
# Installs requirements.txt in .venv/.
set -euo pipefail
[[ -x .venv/bin/pip ]] || python3 -m venv .venv
.venv/bin/pip install --quiet --disable-pip-version-check --requirement requirements.txt
