#!/usr/bin/env bash
# Fails if a mutant of a fixed sample survives (docs/internals/bug-detection.md).
exec scripts/mutation run --sample
