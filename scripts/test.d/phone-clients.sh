#!/usr/bin/env bash
# Tests the templates of Kotlin and Swift, and the Dart example, through the command line.
set -euo pipefail
[[ $(uname -sm) == "Linux x86_64" ]] || exec echo "skipped: the process host needs Linux on x86_64"
directory=$(mktemp -d)
trap 'rm -rf "$directory"' EXIT
# Another script may link target/release again while this one runs.
mkdir "$directory/bin"
cp target/release/syncsim{,-reference-runner,-stdio-runner} "$directory/bin"
syncsim="$directory/bin/syncsim"
toolchains="$PWD/target/phone-clients"
power_loss_scenario=tests/conformance/process/phone_power_loss.toml
export XDG_CACHE_HOME="$directory/cache"

# shellcheck source=scripts/expect-output.sh
source scripts/expect-output.sh

# Usage: test_project NAME PROJECT DEFECT_OPTION
test_project() {
  local build="$directory/$1.build"
  "$syncsim" build "$2" --output "$build"
  expect_output 0 "^PASS 20 seeds" run --engine "$build" --scenario quick --seed-count 20 --jobs 4 --timeout 20m \
    --max-shrink-count 0 --output-directory "$directory/$1-output"
  local replay=(replay --engine "$build" --scenario "$power_loss_scenario" --seed 0)
  expect_output 0 "^PASS" "${replay[@]}"
  expect_output 1 "^FAIL durability" "${replay[@]}" --engine-option "$3"
}

# Usage: test_template LANGUAGE
test_template() {
  "$syncsim" init --language "$1" "$directory/$1" >/dev/null
  test_project "$1" "$directory/$1" synchronous=off
  expect_output 0 "log: the app is in the background" trace --engine "$directory/$1.build" \
    --scenario "$power_loss_scenario" --seed 0 --log-only
}

test_kotlin() {
  scripts/require-program javac default-jdk-headless
  for package in okhttp:libokhttp-java gson:libgoogle-gson-java sqlite-jdbc:libxerial-sqlite-jdbc-java; do
    [[ -f /usr/share/java/${package%:*}.jar ]] || scripts/require-program "${package%:*}.jar" "${package#*:}"
  done
  # Without its dependency, a second JDK.
  [[ -x $toolchains/kotlin/bin/kotlinc ]] || scripts/install-conda-packages "$toolchains/kotlin" --no-deps kotlin=2.3
  export PATH="$PATH:$toolchains/kotlin/bin"
  expect_output 0 "log: all rounds have finished" trace --engine tests/conformance/process/java-spin \
    --scenario "$power_loss_scenario" --seed 0 --log-only
  test_template kotlin
  # Without the cache, the archive of the classes is written again, and must be the same.
  XDG_CACHE_HOME="$directory/empty-cache" "$syncsim" build "$directory/kotlin" --output "$directory/kotlin-again.build"
  cmp "$directory/kotlin.build" "$directory/kotlin-again.build"
  sed -i 's/"java", /&"-verbose:class", /' "$directory/kotlin/syncsim.toml"
  expect_output 0 "okhttp3.OkHttpClient source: shared objects file" trace --engine "$directory/kotlin" \
    --scenario "$power_loss_scenario" --seed 0 --log-only
}

test_swift() {
  if ! command -v swiftc >/dev/null; then
    scripts/install-swift-toolchain "$toolchains/swift"
    export PATH="$PATH:$toolchains/swift/bin"
  fi
  test_template swift
}

test_dart() {
  [[ -x $toolchains/dart/bin/dart ]] || scripts/install-conda-packages "$toolchains/dart" dart-sdk=3.12
  export PATH="$PATH:$toolchains/dart/bin"
  test_project dart examples/dart defect=no_flush
}

process_ids=()
for name in kotlin swift dart; do
  "test_$name" &
  process_ids+=($!)
done
status=0
for process_id in "${process_ids[@]}"; do
  wait "$process_id" || status=1
done
exit "$status"
