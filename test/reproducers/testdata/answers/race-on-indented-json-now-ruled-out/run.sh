#!/bin/bash
# why rules out a real race. CONTROL=1 overwrites the key with one line of JSON.
# shellcheck disable=SC1091,SC2154
. "$(dirname "$0")/../lib/common.sh"
export CONTROL

start_redis REDIS_PORT
cat >main.sh <<'SCRIPT'
document='{"mtu": 9000}'
redis-cli -p "$REDIS_PORT" set config "$document"
read -r <resume
[ "$(redis-cli -p "$REDIS_PORT" get config)" = "$document" ] || { echo "verify failed" >&2; exit 1; }
SCRIPT
document=$(jq -n '{mtu: 1500}')
[ "$CONTROL" = 1 ] && document='{"mtu": 1500}'
record_race run redis-cli -p "$REDIS_PORT" set config "$document"
load_cause run
expected="the kind is overwritten_write"
[ "$cause_kind" = overwritten_write ] || report_bug "$expected" "$cause_kind, and the race is $(jq -r '.suspects[0].confidence' why.json)"
report_pass "$expected"
