# shellcheck shell=sh disable=SC2034
# What the shell jobs share. Each job takes one key, and JOB_ID names its start.
set -eu
key=$1
query_database() { psql -qAt -h 10.88.3.1 -U postgres -c "$1"; }
call_redis() { redis-cli -h 10.88.3.2 "$@"; }
call_api() {
	path=$1
	shift
	curl -sf --cacert "$API_CERTIFICATE" "$@" "https://10.88.3.3$path"
}
ask_router() { ssh -nq -F none -o StrictHostKeyChecking=no -o UserKnownHostsFile=/dev/null "10.88.3.$((40 + key % 8))" "$1"; }
