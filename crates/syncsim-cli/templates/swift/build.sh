#!/bin/sh
# Compiles the client, with the line tables from which syncsim names the source of a crash.
set -eu

command -v swiftc >/dev/null || { echo "error: swiftc is not on the PATH; install Swift 6 for Linux" >&2 && exit 1; }
if [ ! -f client ] || [ -n "$(find Sources SQLite vendor build.sh -newer client)" ]; then
  swiftc -O -whole-module-optimization -g -swift-version 6 -parse-as-library -I SQLite Sources/*.swift vendor/syncsim/*.swift -o client
fi
