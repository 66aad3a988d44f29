#!/usr/bin/env bash
# Runs the tutorial and the documented CI jobs against the packaged syncsim.
exec scripts/check-installation package
