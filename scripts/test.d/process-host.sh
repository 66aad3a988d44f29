#!/usr/bin/env bash
# Tests the process host's template, the TaskChampion adapter and the backend on PostgreSQL through the
# command line. They are compiled without optimization, which is faster for so few seeds.
set -euo pipefail
[[ $(uname -sm) == "Linux x86_64" ]] || exec echo "skipped: the process host needs Linux on x86_64"
directory=$(mktemp -d)
trap 'rm -rf "$directory"' EXIT
# Another script may link target/release again while this one runs.
mkdir "$directory/bin"
cp target/release/syncsim{,-reference-runner,-stdio-runner} "$directory/bin"
syncsim="$directory/bin/syncsim"
scenario=tests/conformance/scenario.toml

# Usage: build_project NAME PROJECT [ARGUMENT]...
build_project() {
  CARGO_TARGET_DIR="$PWD/target/process-host/$1" "$syncsim" build "${@:2}" --debug --output "$directory/$1.build"
}

# shellcheck source=scripts/expect-output.sh
source scripts/expect-output.sh

# Usage: expect_campaign STATUS PATTERN NAME SEED_COUNT OUTPUT_NAME [ARGUMENT]...
expect_campaign() {
  expect_output "$1" "$2" run --engine "$directory/$3.build" --scenario "$scenario" --seed-count "$4" --timeout 10m \
    --max-shrink-count 1 --output-directory "$directory/$5" "${@:6}"
}

test_template() {
  "$syncsim" init --language process "$directory/notes" >/dev/null
  build_project template "$directory/notes"
  expect_campaign 0 "^PASS" template 20 synced
  expect_campaign 1 "1 shrunk" template 4 unsynced --engine-option synchronous=off
  expect_output 1 "^[1-9] failure files?: 0 passed" replay "$directory/unsynced"
  expect_output 0 'POST /push' trace --engine "$directory/template.build" --scenario "$scenario" --seed 0
  expect_output 0 'item [0-9]+: .*"name"' inspect --engine "$directory/template.build" --scenario "$scenario" --seed 0 \
    --node 0 --export-disk "$directory/disks"
  python3 -c 'import sqlite3, sys; assert any("name-" in line for line in sqlite3.connect(sys.argv[1]).iterdump())' \
    "$directory/disks/client-0/files/app/client.db"
  env --block-signal "$syncsim" replay --engine "$directory/template.build" --scenario "$scenario" --seed 0 \
    --timeout 10m >/dev/null
}

test_taskchampion() {
  build_project taskchampion adapters/taskchampion
  expect_output 1 "^FAIL convergence" replay adapters/taskchampion/failures/rejected_version.json \
    --engine "$directory/taskchampion.build"
}

require_postgres() {
  compgen -G '/usr/lib/postgresql/*/bin/initdb' >/dev/null || scripts/require-program initdb postgresql
}

test_postgres() {
  require_postgres
  build_project postgres examples/postgres
  expect_campaign 0 "^PASS" postgres 3 postgres-synced
  expect_output 0 "^PASS" replay --engine "$directory/postgres.build" --scenario examples/postgres/power_loss.toml --seed 0
  expect_output 1 "^FAIL" replay --engine "$directory/postgres.build" --scenario "$scenario" --seed 0 \
    --engine-option database:fsync=off
  local trace=(trace --engine "$directory/postgres.build" --scenario examples/postgres/power_loss.toml --seed 0)
  expect_output 0 'to backend \[database\] on connection [0-9]+, .*\[Bind\] SELECT' "${trace[@]}"
  expect_output 0 'sync of data/postgres/pg_wal/[0-9A-F]+ completed' "${trace[@]}"
}

test_debian_servers() {
  export PATH="$PATH:/usr/sbin"
  scripts/require-program nginx nginx
  scripts/require-program redis-server redis-server
  build_project servers tests/conformance/process/debian-servers
  local trace=(trace --engine "$directory/servers.build" --scenario "$scenario" --seed 0 --log-only)
  expect_output 0 "served by a worker" "${trace[@]}"
  expect_output 0 "log: [+]PONG" "${trace[@]}"
}

# Usage: test_runtime NAME [SERVICE_WITH_DEFECT]
test_runtime() {
  build_project "$1" "tests/conformance/process/runtimes/$1"
  local replay=(replay --engine "$directory/$1.build" --scenario "$scenario" --seed 0)
  expect_output 0 "^PASS" "${replay[@]}"
  expect_output 1 "^FAIL (acknowledgement|convergence|durability|recovery)" "${replay[@]}" --engine-option "${2:-$1}:defect=no_sync"
  rm "$directory/$1.build"
}

test_tcp_runtimes() {
  export PATH="$PATH:/usr/sbin"
  scripts/require-program javac default-jdk-headless
  scripts/require-program erlc erlang-base
  scripts/require-program redis-server redis-server
  scripts/require-program mariadbd mariadb-server-core
  scripts/require-program my_print_defaults mariadb-client-core
  [[ -d /usr/lib/python3/dist-packages/pymysql ]] || scripts/require-program python3-pymysql python3-pymysql
  for runtime in java erlang redis mariadb; do
    test_runtime "$runtime"
  done
}

test_http_runtimes() {
  local scenario=tests/conformance/process/runtimes/power_loss.toml
  export PATH="$PATH:/usr/sbin"
  scripts/require-program nginx nginx
  scripts/require-program javac default-jdk-headless
  [[ -f /usr/share/java/gson.jar ]] || scripts/require-program gson.jar libgoogle-gson-java
  require_postgres
  PATH="$(printf '%s\n' /usr/lib/postgresql/*/bin | sort --version-sort | tail -1):$PATH"
  test_runtime nginx api
  test_runtime java-http
  test_runtime fastapi database
}

test_conda_runtimes() {
  local scenario=tests/conformance/process/runtimes/power_loss.toml prefix="$PWD/target/process-host/conda"
  # The two need different versions of ICU.
  [[ -x $prefix/bun/bin/bun ]] || scripts/install-conda-packages "$prefix/bun" bun=1.3
  [[ -x $prefix/dotnet/lib/dotnet/dotnet ]] ||
    scripts/install-conda-packages "$prefix/dotnet" dotnet-sdk=10.0 dotnet-aspnetcore=10.0
  export PATH="$prefix/dotnet/lib/dotnet:$PATH:$prefix/bun/bin" DOTNET_CLI_TELEMETRY_OPTOUT=1 DOTNET_NOLOGO=1
  test_runtime bun
  test_runtime dotnet
}

process_ids=()
for name in template taskchampion postgres debian_servers {tcp,http,conda}_runtimes; do
  "test_$name" &
  process_ids+=($!)
done
status=0
for process_id in "${process_ids[@]}"; do
  wait "$process_id" || status=1
done
exit "$status"
