# libpcap reads packets from memory that the kernel writes. The capture is confined to a new network namespace.
set -e
[ "$(id -u)" = 0 ] || exec date +%N
exec unshare --net bash -ec '
ip link set lo up
mkfifo log
tcpdump -Z root -n -l -c 3 -i lo udp 2>log &
{ grep -q listening; for index in 1 2 3; do echo "$index" >/dev/udp/127.0.0.1/9 || true; done; cat >/dev/null; } <log
wait'
