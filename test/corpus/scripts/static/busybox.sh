# services: store
# The shell and the applets of a static BusyBox.
exec busybox sh -c '
for index in 1 2 3; do (busybox sleep 0.0$((RANDOM % 9)); echo "$index $RANDOM") & done; wait
busybox head -c 8 /dev/urandom | busybox od -x | busybox awk "{ print \$2 \$3 \$4 }"
echo counters | busybox timeout 60 busybox nc "${DEVICE%:*}" "${DEVICE#*:}" | busybox head -1
busybox mktemp'
