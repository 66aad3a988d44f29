#!/bin/sh
# A power loss can leave a lock file empty, with which PostgreSQL refuses to start.
rm -f /data/postgres/postmaster.pid /tmp/.s.PGSQL.5432.lock
if [ "$1" = no_sync ]; then fsync=off; else fsync=on; fi
exec postgres -D /data/postgres -h '*' -k /tmp -c fsync=$fsync
