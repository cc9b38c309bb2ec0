#!/bin/bash
# timeout(1) ends a child that handles SIGTERM and exits with 255, as ssh does. With CONTROL=1 the signal kills it.
# shellcheck source=../../lib/shell/common.sh
source "$(dirname "$0")/../../lib/shell/common.sh"
start_redis
cat >client.py <<'EOF'
import os, signal, socket, sys
if sys.argv[2] == "0":
    signal.signal(signal.SIGTERM, lambda *_: os._exit(255))
connection = socket.create_connection(("127.0.0.1", int(sys.argv[1])))
connection.sendall(b"*3\r\n$5\r\nBLPOP\r\n$4\r\njobs\r\n$1\r\n0\r\n")
connection.recv(100)
EOF
record_script run main bash -c "set -e; timeout 4 $PYTHON client.py $redis_port $CONTROL; echo finished" && fail_setup "the script passed"
"$REPRISE" why run --experiment-timeout 20s >why.out || fail_setup "reprise why"
cat why.out
if grep -q 'exit status 0 for that program, main fails in the same way' why.out; then
	echo "why discounts the wait that timeout(1) ended"
	exit 1
fi
