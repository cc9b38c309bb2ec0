#!/bin/bash
# Takes the next address of a pool, and registers it.
# shellcheck source=netops.sh
. "${0%/*}/netops.sh"
number=$({ call_api "/pools/$key" || echo '{"next": 1}'; } | jq .next)
jq -n "{next: ($number + 1)}" | call_api "/pools/$key" -X PUT --data-binary @-
if [[ $(call_redis hsetnx "addresses:$key" "$number" "$JOB_ID") != 1 ]]; then
	echo "address $number of pool $key is already assigned" >&2
	exit 1
fi
echo "assigned address $number of pool $key"
