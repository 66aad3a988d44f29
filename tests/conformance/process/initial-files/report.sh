#!/bin/sh
# Reports the content of the initial file and the entries of /data as the `kind` of an error.
read -r name </data/settings/name
echo "{\"error\": {\"kind\": \"$name $(echo /data/*)\", \"message\": \"\"}}" >&3
