#!/bin/bash
# why blames a finished poll for the hang of a later child. CONTROL=1 finishes the job at the first attempt.
# shellcheck disable=SC1091,SC2154
. "$(dirname "$0")/../lib/common.sh"
export CONTROL

start_device DEVICE '[{"match": "GET", "count": '$((CONTROL ? 0 : 3))', "reply": "running"}, {"match": "GET", "reply": "done"}]'
cat >main.sh <<'SCRIPT'
until [ "$(curl -s "$DEVICE_URL/job/7")" = done ]; do sleep 0.1; done
tail -f /dev/null
echo finished
SCRIPT
record_script run main timeout 2 bash main.sh && fail_setup "main exited with 0"
load_cause run
expected="why names the child tail"
[[ $cause_description == *tail* ]] || report_bug "$expected" "$cause_description"
report_pass "$expected"
