#!/usr/bin/env bash
# Creates cluster/ with the default configuration of the `initdb` on the PATH.
set -euo pipefail

# PostgreSQL refuses to run as root.
directory=$(mktemp -d)
trap 'rm -rf "$directory"' EXIT
as_user=(env --chdir="$directory" LC_ALL=C.UTF-8)
if [[ $EUID -eq 0 ]]; then
  chown nobody "$directory"
  as_user+=(setpriv --reuid=nobody)
fi
echo secret >"$directory/password"
"${as_user[@]}" initdb --no-sync --auth=scram-sha-256 --username=notes --pwfile=password cluster >/dev/null
"${as_user[@]}" postgres --single -j -F -D cluster -c exit_on_error=on -c log_checkpoints=off postgres \
  <schema.sql >/dev/null
rm -rf cluster
cp --recursive "$directory/cluster" cluster
echo "host all all all scram-sha-256" >>cluster/pg_hba.conf
