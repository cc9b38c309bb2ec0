# Netlink and the interface ioctls.
set -e
PATH=$PATH:/usr/sbin:/sbin
ip -json -statistics address show lo
ss -s
ifconfig lo
echo "$SRANDOM"
