#!/bin/bash
# 127.0.0.1:6379 in two network namespaces counts as one server. It needs root.
# shellcheck source=../../lib/shell/common.sh
source "$(dirname "$0")/../../lib/shell/common.sh"
cat >script.py <<'EOF'
import redis, sys
database = redis.Redis("127.0.0.1", int(sys.argv[2]))
vlans = database.get("vlans") or b""
input("ready\n")
database.set("vlans", vlans + sys.argv[1].encode())
EOF
second_port=$((6379 + CONTROL))
for port in 6379 "$second_port"; do
	unshare --net sh -c "ip link set lo up && exec redis-server --port $port --save ''" >redis.log &
	background_pids+=($!)
	wait_until grep -qs 'Ready to accept' redis.log
	rm redis.log
done
coproc record_script run second nsenter -t "${background_pids[1]}" -n "$PYTHON" script.py second "$second_port"
second_pid=$!
read -r _ <&"${COPROC[0]}" || fail_setup "second did not start"
echo | record_script run first nsenter -t "${background_pids[0]}" -n "$PYTHON" script.py first 6379 || fail_setup "first failed"
echo >&"${COPROC[1]}"
wait "$second_pid" || fail_setup "second failed"
"$REPRISE" races run >races.out || fail_setup "reprise races"
cat races.out
if grep -q "lost update" races.out; then
	echo "races reports a lost update between two servers"
	exit 1
fi
