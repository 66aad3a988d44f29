#!/usr/bin/env bash
# Installs gdb, with which a test of syncsim-runner-tests stops a runner at an event.
set -euo pipefail

if ! command -v gdb >/dev/null; then
  sudo=$([[ $EUID == 0 ]] || echo sudo)
  $sudo apt-get update --quiet
  $sudo apt-get install --quiet --yes gdb
fi
