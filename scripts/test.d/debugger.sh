#!/usr/bin/env bash
# Requires gdb, with which a test of syncsim-runner-tests stops a runner at an event.
exec scripts/require-program gdb gdb
