#!/bin/bash
# why rules out a real race. CONTROL=1 gives the slot another value than the VLAN.
# shellcheck disable=SC1091,SC2154
. "$(dirname "$0")/../lib/common.sh"
export CONTROL

start_device DEVICE '[{"match": "show", "reply": "port  slot  vlan\neth0  1  5\neth1  '$((CONTROL ? 2 : 1))'  1"}]'
cat >main.sh <<'SCRIPT'
send_command() { printf "%b\n" "$2" | nc -N 127.0.0.1 $1; }
send_command $DEVICE "set port eth1 vlan 20"; read -r <resume; send_command $DEVICE "show port" | grep "eth1.* 20$" || { echo verify failed >&2; exit 1; }
SCRIPT
record_race run sh -c "echo 'set port eth1 vlan 1' | nc -N 127.0.0.1 $DEVICE"
load_cause run
expected="the kind is overwritten_write"
[ "$cause_kind" = overwritten_write ] || report_bug "$expected" "$cause_kind, and the race is $(jq -r '.suspects[0].confidence' why.json)"
report_pass "$expected"
