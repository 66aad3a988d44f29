#!/usr/bin/env bash
# Creates data/ with Debian's mariadb-server, and copies the driver of python3-pymysql.
set -euo pipefail
rm -rf data pymysql
mariadb-install-db --no-defaults --datadir="$PWD/data" --innodb-log-file-size=4M >/dev/null
cp --recursive /usr/lib/python3/dist-packages/pymysql .
