#!/usr/bin/env bash
# Upgrades a farm of each release under load. It builds the releases from the git history once,
# unless SYNCSIM_RELEASED_PROGRAM is the path of one release's `syncsim`.
set -euo pipefail

readonly released_commits=(
    1b8e4d65b73d2d76f516d59e7b911511ab0a2c20
    823fabe58f36da5a240240037c01377fb0612864
)
readonly build_directory="$PWD/target/release-build"

# Builds the programs of the commit $1 into the directory $2. The releases share their dependencies.
build_released_programs() {
    local source_directory="$build_directory/$1"
    rm -rf "$source_directory"
    mkdir -p "$source_directory/programs"
    scripts/extract-release "$source_directory" "$1"
    # Cargo compares modification times, and those of an archive precede the other release's build.
    find "$source_directory" -type f -exec touch {} +
    # Without optimization and debug information, the build takes a fraction of the time.
    CARGO_PROFILE_DEV_OPT_LEVEL=0 CARGO_PROFILE_DEV_DEBUG=false CARGO_INCREMENTAL=0 \
        cargo build --quiet --locked --package syncsim-cli \
        --manifest-path "$source_directory/Cargo.toml" --target-dir "$build_directory/target"
    mv "$build_directory"/target/debug/syncsim{,-*-runner} "$source_directory/programs"
    mv "$source_directory/programs" "$2"
}

test_upgrade() {
    export SYNCSIM_RELEASED_PROGRAM=$1
    scripts/audit --operations --duration 1s --seed 2 --upgrade-from "$1" &
    audit_process=$!
    trap 'kill "$audit_process" 2>/dev/null || true' EXIT
    # conformance.sh runs at the same time. With other features it would replace the programs under test.
    cargo nextest run --workspace --locked --features syncsim-cli/conformance --no-fail-fast --run-ignored only \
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
    [[ -d "$program_directory" ]] || build_released_programs "$commit" "$program_directory"
    test_upgrade "$program_directory/syncsim" &
    test_processes+=($!)
done
rm -rf "$build_directory"
status=0
for process in "${test_processes[@]}"; do
    wait "$process" || status=$?
done
exit "$status"
