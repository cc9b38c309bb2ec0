#!/bin/bash
# A SET never reaches Redis, and no script reads its key. With CONTROL=1 it arrives.
# shellcheck source=../../lib/shell/common.sh
source "$(dirname "$0")/../../lib/shell/common.sh"
fault=drop_request
[ "$CONTROL" = 1 ] && fault=none
start_redis
proxy_port=$(get_free_port)
"$PYTHON" "$LIBRARY/faulty_proxy.py" "$proxy_port" "$redis_port" 2 "$fault" &
background_pids+=($!)
wait_for_port "$proxy_port"
record_script job client "$PYTHON" "$LIBRARY/redis_client.py" "$proxy_port" 'SET owner a;SET vlan 100;GET owner' || fail_setup "the client failed"
real_value=$(redis-cli -p "$redis_port" get vlan)
start_redis
"$REPRISE" replay job --live "127.0.0.1:$proxy_port=127.0.0.1:$redis_port"
status=$?
scratch_value=$(redis-cli -p "$redis_port" get vlan)
echo "expected: the value '$real_value', or another status than 0; actual: status $status and the value '$scratch_value'"
[ "$status" != 0 ] || [ "$scratch_value" = "$real_value" ]
