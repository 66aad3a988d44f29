#!/usr/bin/env bash
# Runs the first command of the README.
exec scripts/demo
