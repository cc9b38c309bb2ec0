#!/bin/bash
# Records a Python daemon in a temporary cluster, and times the replay of its last minute while it runs: from
# the checkpoints of a trailing replay, and after a gap. Each replay's output is compared with the daemon's.
# Usage: measure-daemon.sh [ACCESS_COUNT]. It needs curl, jq, redis-server and python3-redis.
set -euo pipefail

reprise=$(realpath "${REPRISE:-bin/reprise}")
directory=$(mktemp -d)
export REPRISE_HOME=$directory/home TIMEFORMAT='%R s, %U s user, %S s system'
redis-server --port 0 --unixsocket "$directory/redis.sock" --save "" >/dev/null &
pids=($!)
trap 'kill "${pids[@]}"; "$reprise" cluster down >/dev/null; rm -rf "$directory"' EXIT
"$reprise" cluster up >/dev/null
"$reprise" cluster down >/dev/null
printf '[agent]\nmax_checkpoint_delay = "%s"\n' "${MAX_CHECKPOINT_DELAY:-10ms}" >>"$REPRISE_HOME/reprise.toml"
read -r agent_pid metrics_address < <("$reprise" cluster up --json | jq -r 'select(.role == "agent") | "\(.pid) \(.metrics_address)"')

print_metrics() { curl -s "http://$metrics_address/metrics" | grep -E '^reprise_agent_(accesses|checkpoints|stall_seconds)_total' | xargs; }
replay_last_minute() {
    for _ in 1 2 3; do
        rm -rf "$REPRISE_HOME/cache"
        time "$reprise" replay daemon --from 1m --output-directory "$directory/replayed" 2>"$directory/summary" || grep -q 'halted at a gap: GAP still_running' "$directory/summary"
        line_count=$(wc -l <"$directory/replayed/d.stdout")
        grep -Fx -A $((line_count - 1)) -- "$(head -1 "$directory/replayed/d.stdout")" "$directory/recorded" | cmp - "$directory/replayed/d.stdout"
        echo "$line_count lines are equal; $(tail -1 "$directory/summary" | cut -d , -f 1)"
    done
}

"$reprise" record --required --run daemon --name d -- /usr/bin/python3 "$(dirname "$0")/redis-workloads.py" daemon "$directory/redis.sock" "${1:-100000000}" >"$directory/recorded" &
pids+=($!)
until grep -qs steady "$directory/recorded"; do sleep 1; done
echo "the first checkpoints:"
time "$reprise" checkpoint daemon | wc -l
until (($(wc -l <"$directory/recorded") > 700)); do sleep 1; done
time "$reprise" checkpoint daemon | tail -1
replay_last_minute

kill -STOP "$agent_pid"
kill -USR1 "${pids[1]}"
sleep 3
kill -CONT "$agent_pid"
sleep 0.7
echo "after a gap, with $(grep RssAnon "/proc/${pids[1]}/status" | xargs):"
print_metrics
sleep 62
print_metrics
replay_last_minute
