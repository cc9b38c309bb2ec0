#!/bin/bash
# A shell that has run a command becomes timeout(1), whose child handles SIGTERM. CONTROL=1 runs timeout as a child.
# shellcheck source=../../lib/shell/common.sh
source "$(dirname "$0")/../../lib/shell/common.sh"
start_redis
cat >client.py <<'EOF'
import os, signal, socket, sys
signal.signal(signal.SIGTERM, lambda *_: os._exit(255))
with open("timeout.pid", "w") as pid_file:
    pid_file.write(str(os.getppid()))
connection = socket.create_connection(("127.0.0.1", int(sys.argv[1])))
connection.sendall(b"*3\r\n$5\r\nBLPOP\r\n$4\r\njobs\r\n$1\r\n0\r\n")
connection.recv(100)
EOF
suffix=
[ "$CONTROL" = 0 ] || suffix='; echo finished'
record_script run main bash -c "set -e; mkdir logs; timeout 600 $PYTHON client.py $redis_port$suffix" &
script_pid=$!
until redis-cli -p "$redis_port" info clients | grep -q '^blocked_clients:1'; do
	kill -0 "$script_pid" || fail_setup "the script ended before its BLPOP"
	sleep 0.1
done
sleep 2 # the minimum duration of the wait
kill -ALRM "$(cat timeout.pid)" # the signal by which the timer of timeout(1) expires
wait "$script_pid" && fail_setup "the script passed"
"$REPRISE" why run --experiment-timeout 20s >why.out || fail_setup "reprise why"
cat why.out
if grep -q 'exit status 0 for that program, main fails in the same way' why.out; then
	echo "why discounts the wait that timeout(1) ended"
	exit 1
fi
