#!/bin/bash
# Six scripts with three threads each use two Redis keys, and checktrace checks their replay.
# With CONTROL=1 each script has one thread.
repository=$(realpath "$(dirname "$0")/../../../../..")
# shellcheck source=../../lib/shell/common.sh
source "$(dirname "$0")/../../lib/shell/common.sh"
checker=$PWD/checktrace
CGO_ENABLED=0 go -C "$repository" build -buildvcs=false -o "$checker" ./testbed/cmd/checktrace || fail_setup "cannot build checktrace"
start_redis
cat >poller.py <<'EOF'
import random, socket, sys, threading


def send_requests(thread):
    server = socket.create_connection(("127.0.0.1", int(sys.argv[1])))
    for iteration in range(3000):
        key = random.randrange(2)
        words = random.choices([["GET", f"route:{key}"], ["SET", f"route:{key}", f"{sys.argv[2]}.{thread}.{iteration}"], ["INCR", f"counter:{key}"]], [5, 3, 2])[0]
        server.sendall((f"*{len(words)}\r\n" + "".join(f"${len(word)}\r\n{word}\r\n" for word in words)).encode())
        server.recv(200)


for thread in range(1 if sys.argv[3] == "1" else 3):
    threading.Thread(target=send_requests, args=(thread,)).start()
EOF
pids=()
for name in p{0..5}; do
	record_script pollers "$name" "$PYTHON" poller.py "$redis_port" "$name" "$CONTROL" &
	pids+=($!)
done
for pid in "${pids[@]}"; do wait "$pid" || fail_setup "a script failed"; done
require_no_gap pollers
"$REPRISE" replay pollers --trace trace.json 2>replay.err || fail_setup "replay: $(tail -1 replay.err)"
echo "expected: ViolationCount:0"
"$REPRISE" edges pollers --json | PATH=$(dirname "$REPRISE"):$PATH "$checker" -run pollers -order trace.json trace.json
