# Prints an answer of each server. It is no driver, so its exit ends the execution.
/usr/sbin/nginx -e stderr -c /app/nginx.conf &
sleep 1
exec 4<>/dev/tcp/127.0.0.1/8080 5<>/dev/tcp/backend/6379
printf 'GET / HTTP/1.0\r\n\r\n' >&4
printf 'PING\r\nQUIT\r\n' >&5
cat <&4
cat <&5
