#!/usr/bin/env bash
# Upgrades a farm of the previous release node by node, under load. It builds that release from the
# git history once, unless SYNCSIM_RELEASED_PROGRAM is the path of its `syncsim`.
#
# Fixtures show that the data of older releases opens. With --all-releases, this script instead
# builds those too, and upgrades a farm of each with a stop. Run that after a change of the store's
# recovery or of the certificates.
set -euo pipefail

readonly previous_commit=2cd748d45bc768834660ba93079904cd81339519
readonly older_commits=(
    1b8e4d65b73d2d76f516d59e7b911511ab0a2c20
    823fabe58f36da5a240240037c01377fb0612864
    4280301c19ff4c2c367267b6af7ca80a38350dce
)

select_release() {
    scripts/build-release "$1"
    export SYNCSIM_RELEASED_PROGRAM="$PWD/target/release-${1:0:7}/syncsim"
}

# Runs the tests that need a released program, but those whose names match $1.
run_tests_except() {
    cargo nextest run --workspace --locked --test end_to_end --no-fail-fast --run-ignored only \
        --filterset "binary(end_to_end) & test(/^upgrade::/) - test(/$1/)"
}

if [[ "${1:-}" == --all-releases ]]; then
    for commit in "${older_commits[@]}"; do
        select_release "$commit"
        run_tests_except node_by_node
    done
    exit
fi

[[ -n "${SYNCSIM_RELEASED_PROGRAM:-}" ]] || select_release "$previous_commit"
rm -rf target/release-build
scripts/audit --operations --duration 1s --seed 2 --upgrade-from "$SYNCSIM_RELEASED_PROGRAM" &
audit_process=$!
trap 'kill "$audit_process" 2>/dev/null || true' EXIT
run_tests_except unsupported_farm
wait "$audit_process"
