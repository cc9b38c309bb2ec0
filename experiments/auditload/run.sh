#!/bin/bash
# Records SECONDS of short jobs on one Redis, each a run of its own, with two silent lost updates before them. It then
# times the commands on the audit that fails afterwards, over a round trip of 2 ms, and the rebuilding of the index.
# Usage: run.sh DIRECTORY SECONDS JOB_COUNT (with reprise, delayproxy and redis-server on the PATH)
set -euo pipefail
directory=$(realpath -m "$1") seconds=$2 job_count=$3
cd "$(dirname "$0")/../../examples/lost_update"
mkdir "$directory"
export REPRISE_HOME=$directory/home STORE=127.0.0.1:17812 PYTHON=/usr/bin/python3 TIMEFORMAT='%R s'
redis-server --bind 127.0.0.1 --port "${STORE#*:}" --save '' >/dev/null &
server_pids=($!)
trap 'kill "${server_pids[@]}"; reprise cluster down >/dev/null' EXIT
reprise cluster up >/dev/null

# start_jobs NAME lets one job in ten extend the audited list, and the others write one of 1,000 keys with a skew.
start_jobs() {
    local end_second=$((SECONDS + seconds)) number
    for ((number = 0; SECONDS < end_second; number++)); do
        if (($1 == 0 && number % 10 == 0)); then
            reprise record --required --run "job-$1-$number" -- "$PYTHON" -S add_prefix.py "$STORE" acme "10.$((number / 256)).$((number % 256)).0/24" <<<approved
        else
            reprise record --required --run "job-$1-$number" -- redis-cli -p "${STORE#*:}" set "key$((RANDOM % (1 + RANDOM % 1000)))" "$number"
        fi >/dev/null
    done
    echo "$number"
}

run_load() {
    local index job_pids=()
    for ((index = 0; index < job_count; index++)); do
        start_jobs "$index" >"$directory/count$index" &
        job_pids+=($!)
    done
    wait "${job_pids[@]}"
    awk -v seconds="$seconds" '{ sum += $1 } END { print sum " starts, " sum / seconds " per second" }' "$directory"/count*
    echo "index delays: $(list_index_delays | xargs)"
}

list_index_delays() {
    local address
    for address in $(reprise cluster status --json | jq -r 'select(.name | startswith("store")).metrics_address'); do
        curl -s "$address/metrics" | awk '/^reprise_store_start_index_delay/ { printf "%.1f\n", $2 }'
    done
}

export directory seconds job_count
export -f start_jobs run_load list_index_delays
BEFORE_AUDIT=run_load ./run_jobs.sh || true

# The reader reaches each store through a proxy, on the next loopback address.
mkdir "$directory/reader"
cp -r "$REPRISE_HOME/certificates" "$directory/reader"
stores=$(reprise cluster status --json | jq -s 'map(select(.role == "store") | .proxy = (.address | sub(".*:"; "127.0.0.77:")))')
jq -r '"version = 1", "[[groups]]", "name = \"local\"", (.[] | "[[groups.stores]]", "name = \"\(.name)\"", "address = \"\(.proxy)\"")' \
    <<<"$stores" >"$directory/reader/reprise.toml"
mapfile -t routes < <(jq -r '.[] | "\(.proxy)=\(.address)"' <<<"$stores")
delayproxy -round-trip 2ms "${routes[@]}" &
server_pids+=($!)
sleep 1

time_reader() {
    rm -rf "$directory/reader/cache"
    echo "== $*"
    time REPRISE_HOME=$directory/reader reprise "$@" | cut -c1-160 | sed -n 1,7p
}
for _ in 1 2 3; do time_reader why audit-tuesday; done
time_reader history --key key1 --since 1h
time_reader races --since 1h
time_reader export audit-tuesday -o "$directory/incident.reprise"
command=$(REPRISE_HOME=$directory/colleague reprise why "$directory/incident.reprise" --json | jq -r .command)
echo "== $command"
time REPRISE_HOME=$directory/colleague $command

echo "== rebuilding the index on all three stores"
reprise cluster down >/dev/null
rm -rf "$REPRISE_HOME"/data/store*/runs/starts
reprise cluster up >/dev/null
start_second=$SECONDS
time until
    sleep 0.5
    delays=$(list_index_delays | sort -n)
    [[ ${delays##*$'\n'} == [01].* ]] && ((SECONDS > start_second + 2))
do :; done
