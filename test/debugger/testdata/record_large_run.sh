#!/bin/bash
# Records 400 scripts against redis-server, for the figures in docs/debugging.md.
# LONG_COUNT of them have the 750,000 events of a typical script, and the others 10,000.
# Usage: record_large_run.sh RUN PORT [LONG_COUNT]
set -eu
run=$1 port=$2 long_count=${3:-24}
redis-server --bind 127.0.0.1 --port "$port" --save '' >/dev/null &
trap 'kill $server_pid' EXIT
server_pid=$!
until redis-cli -p "$port" ping >/dev/null 2>&1; do sleep 0.1; done
for index in $(seq 0 399); do
    echo --name "worker-$index" -- /usr/bin/python3 "$(dirname "$0")/long_script.py" "$port" "$index" $((index < long_count ? 187500 : 2500))
done | xargs -L 1 -P $((long_count + 4)) reprise record --required --run "$run" || true # the audit fails
