#!/bin/bash
# why omits the errors that ended a poll. CONTROL=1 answers every attempt with 401.
# shellcheck disable=SC1091,SC2154
. "$(dirname "$0")/../lib/common.sh"
export CONTROL

start_device DEVICE '[{"match": "GET", "count": '$((CONTROL ? 0 : 3))', "reply": "{\"state\": \"running\"}"},
    {"match": "GET", "status": 401, "reply": "{\"error\": \"session expired\"}"}]'
cat >main.sh <<'SCRIPT'
for i in $(seq 8); do [ $(curl -s $DEVICE_URL/job/1 | jq -r .state) = done ] && exit 0; sleep .1; done; echo "timed out waiting for job" >&2; exit 1
SCRIPT
record_script run main bash main.sh && fail_setup "main exited with 0"
load_cause run
expected="why does not call the reply running unchanged"
[[ $cause_description != *"never changed"*running* ]] || report_bug "$expected" "$cause_description"
report_pass "$expected"
