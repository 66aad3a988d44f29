#!/usr/bin/env bash
# Tests the yrs, Loro and Automerge adapters. Each saved plan must fail on the library version that
# has its bug and pass on the one that fixed it, and so must the programs that do not use syncsim.
set -euo pipefail
syncsim="$PWD/target/release/syncsim"
program_directory="$PWD/target/crdt-adapters/debug"
output_directory=$(mktemp -d)
trap 'rm -rf "$output_directory"' EXIT

# Usage: select_project PROJECT. It sets $runner and $example to programs of scripts/build-crdt-adapters.
select_project() {
  runner="$program_directory/syncsim-${1//[\/.]/-}"
  example="$program_directory/examples/delivery_orders-${1//[\/.]/-}"
}

# Usage: assert_equal DESCRIPTION ACTUAL EXPECTED
assert_equal() {
  if [[ $2 != "$3" ]]; then
    printf '%s gave:\n%s\nexpected:\n%s\n' "$1" "$2" "$3" >&2
    exit 1
  fi
}

# Usage: assert_plans pass|fail DIRECTORY. A file's name starts with the oracle that its plan fails.
assert_plans() {
  local file name output expected
  for file in "adapters/$2"/*.json; do
    name=$(basename "$file")
    output=$("$syncsim" replay "$file" --engine "$runner" || true)
    expected=$([[ $1 == fail ]] && echo "FAIL ${name%%-*}" || echo PASS)
    assert_equal "$file on $runner" "$(grep -oE '^(PASS|FAIL [a-z_]+)' <<<"$output")" "$expected"
  done
}

# Usage: assert_seeds_pass SEED_COUNT
assert_seeds_pass() {
  "$syncsim" run --engine "$runner" --scenario scenarios/small.toml --seed-count "$1" \
    --output-directory "$output_directory/$(basename "$runner")"
}

list_yrs_failures() {
  "$example" | sed 's/ (orders.*//'
}

list_loro_failures() {
  "$example" moves
  "$example" equal_values
  (ulimit -c 0 && "$example" cycle) 2>&1 | grep -o 'fatal runtime error: stack overflow' || true
}

select_project yrs
assert_seeds_pass 20
assert_plans fail yrs/regressions/0.28.2
assert_plans pass yrs/regressions/0.27.4
assert_plans pass yrs/regressions/relay
assert_equal "yrs 0.28.2" "$(list_yrs_failures)" "two_authors: an update is never applied"

select_project yrs/0.27.4
assert_plans fail yrs/regressions/0.27.4
assert_equal "yrs 0.27.4" "$(list_yrs_failures)" "one_author: an update is never applied
two_authors: an update is never applied
snapshot: a valid update is an error after loading the snapshot
snapshot: an update is never applied
snapshot: the snapshot is corrupt"

select_project yrs/0.28.1
assert_plans pass yrs/regressions/0.27.4
assert_equal "yrs 0.28.1" "$(list_yrs_failures)" "two_authors: an update is never applied"

select_project loro
assert_seeds_pass 10
assert_plans pass loro/regressions/relay
assert_plans pass loro/regressions/1.16.0
assert_plans pass loro/regressions/1.13.7

select_project loro/1.13.7
assert_plans fail loro/regressions/1.13.7
assert_equal "Loro 1.13.7" "$(list_loro_failures)" "moves: the order [0, 2, 4, 1, 3] gives another document
equal_values: the order [3, 0, 2, 1] gives another document
fatal runtime error: stack overflow"

select_project loro/1.13.9
assert_plans pass loro/regressions/1.13.7
assert_equal "Loro 1.13.9" "$(list_loro_failures)" ""

select_project loro/1.16.0
assert_plans fail loro/regressions/1.16.0

select_project loro/1.16.2
assert_plans pass loro/regressions/1.16.0

select_project loro/rich-text
assert_seeds_pass 6
assert_plans fail loro/regressions/rich-text
assert_equal "Loro 1.17.1" "$("$program_directory/examples/undo_of_marks")" "expected cd, actual abcd"

select_project automerge/rich-text
assert_seeds_pass 6

select_project automerge/0.11.0
assert_plans fail automerge/regressions/0.11.0

select_project automerge
assert_plans pass automerge/regressions/0.11.0
assert_seeds_pass 6
