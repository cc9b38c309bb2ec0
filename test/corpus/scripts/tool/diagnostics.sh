# services: dns redis
# dig, netcat, socat, ethtool and the process tools.
set -e
PATH=$PATH:/usr/sbin:/sbin
dig +timeout=60 @127.0.0.1 -p "$DNS_PORT" localhost
printf 'TIME\r\nQUIT\r\n' | nc "${REDIS%:*}" "${REDIS#*:}"
printf 'TIME\r\nQUIT\r\n' | socat -t 60 - "TCP:$REDIS"
ethtool --show-permaddr lo
ps -o pid,etime,comm -p $$
