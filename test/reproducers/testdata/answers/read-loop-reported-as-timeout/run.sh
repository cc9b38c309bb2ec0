#!/bin/bash
# why calls a read loop a timeout. CONTROL=1 reads the file with one call.
# shellcheck disable=SC1091,SC2154
. "$(dirname "$0")/../lib/common.sh"
export CONTROL

start_device DEVICE
printf 'sw1\nsw2\nsw3\n' >hosts.txt
cat >main.sh <<'SCRIPT'
host_count=0
count_hosts() { while read -r host; do nc -N 127.0.0.1 "$DEVICE" >/dev/null; host_count=$((host_count + 1)); done; }
if [ "$CONTROL" = 1 ]; then count_hosts < <(cat hosts.txt); else count_hosts <hosts.txt; fi
[ "$host_count" = 3 ] || { echo "only $host_count of 3 hosts done" >&2; exit 1; }
SCRIPT
record_script run main bash main.sh && fail_setup "main exited with 0"
load_cause run
expected="the kind is not timeout"
[ "$cause_kind" != timeout ] || report_bug "$expected" "$cause_description"
report_pass "$expected"
