#!/bin/bash
# A worker sends BLPOP, and is killed before it reads the reply. With CONTROL=1 it is killed before the push.
# shellcheck source=../../lib/shell/common.sh
source "$(dirname "$0")/../../lib/shell/common.sh"
# shellcheck source=../../lib/shell/live.sh
source "$LIBRARY/live.sh"
start_redis
recorded_port=$redis_port
mkfifo release
cat >worker.py <<'SCRIPT'
import os, socket, sys
connection = socket.create_connection(("127.0.0.1", int(sys.argv[1])))
with open("worker.pid", "w") as file:
    file.write(str(os.getpid()))
connection.sendall(b"*3\r\n$5\r\nBLPOP\r\n$4\r\njobs\r\n$1\r\n0\r\n")
os.open("release", os.O_RDONLY)
SCRIPT
wait_for_blocked_count() { until redis-cli -p "$recorded_port" info clients | grep -q "^blocked_clients:$1"; do sleep 0.05; done; }
record_script job worker "$PYTHON" -S worker.py "$recorded_port" "$CONTROL" &
worker_pid=$!
wait_for_blocked_count 1
sleep 1.5 # exceeds maxOnTimeDelay
[ "$CONTROL" = 1 ] && kill -KILL "$(<worker.pid)" && wait_for_blocked_count 0 && wait_for_recorded_kill job
record_script job producer redis-cli -p "$recorded_port" rpush jobs first || fail_setup "record"
[ "$CONTROL" = 1 ] || kill -KILL "$(<worker.pid)"
wait "$worker_pid"
start_redis
"$REPRISE" replay job --live "127.0.0.1:$recorded_port=127.0.0.1:$redis_port"
require_undecided_unless_control $? "$recorded_port" llen jobs
