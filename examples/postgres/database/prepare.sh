#!/usr/bin/env bash
# Copies the newest PostgreSQL of Debian's packages to installation/, and creates cluster/ with it.
set -euo pipefail

programs=$(printf '%s\n' /usr/lib/postgresql/*/bin | sort --version-sort | tail -1)
version=$(basename "$(dirname "$programs")")
rm -rf installation cluster
mkdir -p "installation$programs/../lib"
cp --parents --recursive "$programs/postgres" "/usr/share/postgresql/$version/timezonesets" installation

# PostgreSQL refuses to run as root.
directory=$(mktemp -d)
trap 'rm -rf "$directory"' EXIT
as_user=(env --chdir="$directory" TZ=GMT)
if [[ $EUID -eq 0 ]]; then
  chown nobody "$directory"
  as_user+=(setpriv --reuid=nobody)
fi
"${as_user[@]}" "$programs/initdb" --no-sync --no-locale --encoding=UTF8 --wal-segsize=1 --auth=trust \
  --username=notes cluster >/dev/null
"${as_user[@]}" "$programs/postgres" --single -j -F -D cluster -c exit_on_error=on -c min_wal_size=2MB \
  -c max_wal_size=2MB postgres <schema.sql >/dev/null
cp --recursive "$directory/cluster" cluster

echo "host all all all trust" >cluster/pg_hba.conf
cat >cluster/postgresql.conf <<'SETTINGS'
listen_addresses = '*'
unix_socket_directories = ''
max_connections = 40
shared_buffers = 8MB
tcp_keepalives_idle = 30
tcp_keepalives_interval = 10
jit = off
SETTINGS
