#!/usr/bin/env bash
# Formats, type-checks and lints every TypeScript project with the SDK's tools and settings.
set -euo pipefail

sdk=hosts/javascript
template=$sdk/target/template
projects=("$sdk" "$sdk/test" "$sdk/test/server" "$sdk/probes" "$template" tests/conformance/typescript tests/conformance/mixed-clients/{browser,desktop} "$sdk/test/declared-faults" "$sdk/test/deployment" "$sdk/test/tabs" "$sdk/test/connections" "$sdk/test/local-storage" "$sdk/test/browser-defects" "$sdk/test/node-defects" examples/schema/typescript tests/audit/farm_audit/hosts/javascript adapters/yjs adapters/automerge-repo adapters/tinybase adapters/rxdb adapters/evolu adapters/hocuspocus adapters/pouchdb/client adapters/y-sweet/client tests/mutation/stryker)
scripts/install-npm-packages "$sdk" "$sdk/probes" adapters/yjs adapters/automerge-repo adapters/tinybase adapters/rxdb adapters/evolu adapters/hocuspocus adapters/pouchdb/client adapters/y-sweet/client tests/mutation/stryker
PATH="$PWD/$sdk/node_modules/.bin:$PATH"

# The template is checked against the SDK at the path where a build would write it. That happens in a
# copy, because the CLI embeds the template, and a write there would make Cargo compile it again.
trap 'rm -r "$sdk/target"' EXIT
mkdir -p "$template/.syncsim/sdk"
cp -r "$sdk"/template/* "$template"
cp -r "$sdk/src" "$template/.syncsim/sdk"

react_native_projects=("$sdk/test/react-native" adapters/tinybase-expo/app)
scripts/install-npm-packages "${react_native_projects[@]}"
# This template needs packages too, which the adapter has.
app_template=$sdk/target/react-native
mkdir -p "$app_template/.syncsim/sdk"
cp -r crates/syncsim-cli/templates/react-native/* "$app_template"
cp -r "$sdk/src" "$app_template/.syncsim/sdk"
ln -s "$PWD/adapters/tinybase-expo/app/node_modules" "$app_template"
projects+=("${react_native_projects[@]}" "$app_template")

sources=("${projects[@]/%//src}" "$sdk/bundler" adapters/*/reproduce*.js)
prettier --config "$sdk/.prettierrc.json" --ignore-path .gitignore --ignore-path "$sdk/.prettierignore" --check "${sources[@]}" "$sdk/template/src" crates/syncsim-cli/templates/react-native/src adapters/pouchdb/server/*.js adapters/chromium.js "$sdk/test/isolation/src" tests/known-issues
printf '%s\0' "${projects[@]}" | xargs -0 -n 1 -P 4 tsc --project
eslint --config "$sdk/eslint.config.js" --max-warnings 0 "${sources[@]}"

if git grep -lE '"resolved": "[a-z+]+://' -- '*package-lock.json'; then
    echo "these lock files name a registry; write them with --omit-lockfile-registry-resolved" >&2
    exit 1
fi
