#!/usr/bin/env bash
# A trace hash must not depend on the version of Node.
set -euo pipefail

node_directory=$(mktemp -d)
trap 'rm -rf "$node_directory"' EXIT
for version in 22.9 24.16; do
    scripts/install-conda-packages "$node_directory/$version" "nodejs=$version"
done
scripts/compare-node-versions "$node_directory"/*/bin
