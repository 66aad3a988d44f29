#!/usr/bin/env bash
# Upgrades a farm of the first release under load. It builds that release from the git history once,
# unless SYNCSIM_RELEASED_PROGRAM is the path of its `syncsim`.
set -euo pipefail

readonly program_directory="$PWD/target/release-0.1.0"

build_released_programs() {
    local source_directory="$program_directory.source"
    rm -rf "$source_directory"
    mkdir -p "$source_directory/programs"
    scripts/extract-release "$source_directory"
    # Without optimization and debug information, the build takes a fraction of the time.
    CARGO_PROFILE_DEV_OPT_LEVEL=0 CARGO_PROFILE_DEV_DEBUG=false CARGO_INCREMENTAL=0 \
        cargo build --quiet --locked --package syncsim-cli \
        --manifest-path "$source_directory/Cargo.toml" --target-dir "$source_directory/target"
    mv "$source_directory"/target/debug/syncsim{,-reference-runner} "$source_directory/programs"
    mv "$source_directory/programs" "$program_directory"
    rm -rf "$source_directory"
}

if [[ -z "${SYNCSIM_RELEASED_PROGRAM:-}" ]]; then
    [[ -d "$program_directory" ]] || build_released_programs
    export SYNCSIM_RELEASED_PROGRAM="$program_directory/syncsim"
fi
scripts/audit --operations --duration 1s --seed 2 --upgrade-from "$SYNCSIM_RELEASED_PROGRAM" &
audit_process=$!
trap 'kill "$audit_process" 2>/dev/null || true' EXIT
# conformance.sh runs at the same time. With other features it would replace the programs under test.
cargo nextest run --workspace --locked --features syncsim-cli/conformance --no-fail-fast --run-ignored only \
    --filterset 'binary(end_to_end) & test(/^upgrade::/)'
wait "$audit_process"
