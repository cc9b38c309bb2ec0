# services: store faults
# /dev/tcp with replies, a read timeout and a refused connection.
exec 3<>"/dev/tcp/${DEVICE/://}" 4<>"/dev/tcp/${SILENT_DEVICE/://}"
for command in "set description link-$RANDOM" counters; do
    echo "$command" >&3
    read -r reply <&3
    echo "$EPOCHREALTIME $reply"
done
echo counters >&4
read -r -t 0.05 reply <&4 || echo "read status $?"
(exec 5<>"/dev/tcp/${REFUSED_ADDRESS/://}") || echo "connection refused"
