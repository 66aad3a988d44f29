#!/usr/bin/env bash
# Upgrades a farm of each release under load. It builds the releases from the git history once,
# unless SYNCSIM_RELEASED_PROGRAM is the path of one release's `syncsim`.
set -euo pipefail

readonly released_commits=(
    1b8e4d65b73d2d76f516d59e7b911511ab0a2c20
    823fabe58f36da5a240240037c01377fb0612864
    4280301c19ff4c2c367267b6af7ca80a38350dce
)
readonly build_directory="$PWD/target/release-build"

test_upgrade() {
    export SYNCSIM_RELEASED_PROGRAM=$1
    scripts/audit --operations --duration 1s --seed 2 --upgrade-from "$1" &
    audit_process=$!
    trap 'kill "$audit_process" 2>/dev/null || true' EXIT
    cargo nextest run --workspace --locked --no-fail-fast --run-ignored only \
        --filterset 'binary(end_to_end) & test(/^upgrade::/)'
    wait "$audit_process"
}

if [[ -n "${SYNCSIM_RELEASED_PROGRAM:-}" ]]; then
    test_upgrade "$SYNCSIM_RELEASED_PROGRAM"
    exit
fi
test_processes=()
for commit in "${released_commits[@]}"; do
    program_directory="$PWD/target/release-${commit:0:7}"
    scripts/build-release "$commit"
    test_upgrade "$program_directory/syncsim" &
    test_processes+=($!)
done
rm -rf "$build_directory"
status=0
for process in "${test_processes[@]}"; do
    wait "$process" || status=$?
done
exit "$status"
