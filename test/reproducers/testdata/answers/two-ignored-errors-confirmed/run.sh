#!/bin/bash
# why confirms an ignored error. CONTROL=1 uses one log server instead of two.
# shellcheck disable=SC1091,SC2154
. "$(dirname "$0")/../lib/common.sh"
export CONTROL

cat >main.py <<'SCRIPT'
import os, socket, sys
for port in sys.argv[1:]:
    try:
        with socket.create_connection(("127.0.0.1", int(port)), 5) as connection:
            connection.sendall(b"log start\n")
            connection.recv(4096)
    except OSError as error:
        print("syslog:", error, file=sys.stderr)
sys.exit(0 if "SITE_NAME" in os.environ else 1)
SCRIPT
ports=("$(get_free_port)")
[ "$CONTROL" = 1 ] || ports+=("$(get_free_port)")
record_script run main "$PYTHON" main.py "${ports[@]}" && fail_setup "main exited with 0"
load_cause run
expected="no supported cause"
[ "$cause_confidence" = unconfirmed ] || report_bug "$expected" "$cause_confidence: $cause_description"
report_pass "$expected"
