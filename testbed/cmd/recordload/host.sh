#!/bin/bash
# Usage: host.sh SCENARIO...
# Runs each scenario of journal/earlier-measurements.md against a new local cluster and prints
# its report. It needs bin/reprise, bin/recordload and jq, and root to raise the nodes' priority.
set -eu -o pipefail
REPRISE_HOME=$(mktemp -d)
export REPRISE_HOME
trap 'bin/reprise cluster down >/dev/null; rm -rf "$REPRISE_HOME"' EXIT

get_node_field() { bin/reprise cluster status --json | jq -r "select(.name == \"$1\") | .$2"; }

# The priority stands in for CPUWeight in the agent's systemd unit, and for the stores' own machines.
raise_priority() {
  for pid in $(bin/reprise cluster status --json | jq '.pid // empty'); do
    echo -20 >"/proc/$pid/autogroup"
  done
}

restart_store() {
  bin/reprise cluster up >/dev/null 2>&1 & # a long catch-up exceeds its timeout
  sleep 0.5
  raise_priority
  until [ "$(get_node_field store2 state)" = ready ]; do sleep 1; done
}

# measure_load SCENARIO FLAG... prints the report, with the saved count and the p99 of each second.
measure_load() {
  bin/recordload "${@:2}" | bin/recordload -merge | jq -c --arg scenario "$1" '{$scenario} + .'
}

typical=(-rate 210 -requests 1500)
# The sleeps and the messages between scripts are accesses too, which makes this a little over 5,000 per second.
burst=(-processes 400 -rate 4650 -pipeline 16 -kvstores 16)
netmiko=(-- /usr/bin/python3 -c 'import netmiko')
copy=(dd if=/dev/zero of=/dev/null bs=64 status=none)

# measure_store_loss SECONDS runs the burst. A store is killed after 40% of the time and starts empty after 45%.
# A store takes 31 MB per second. store1, which stays up, uses the empty directory SPARE_DIRECTORY, if it is set.
measure_store_loss() {
  local pid directory
  pid=$(get_node_field store2 pid) directory=$(get_node_field store2 data_directory)
  (
    sleep $(($1 * 40 / 100)) && kill -KILL "$pid" && echo "killed store2 at $(date +%s)" && find -H "$directory" -mindepth 1 -delete
    sleep $(($1 * 5 / 100)) && echo "started store2 at $(date +%s)" && restart_store && echo "store2 was ready at $(date +%s)"
  ) &
  measure_load store-loss "${burst[@]}" -requests $(($1 * 2325)) -sample-run
  wait
}

# The agent shares one CPU with three busy loops of its priority, and the scripts use the other CPUs. Each script makes two
# accesses per block, and as many others as a script that copies none. The saved counts and those in gaps must add up to that.
check_overload() {
  local process_count=24 block_count=$1 base_count report agent_pid cpus cpu loop_pids=()
  base_count=$(bin/recordload -processes 1 -- "${copy[@]}" count=0 | jq .access_count)
  agent_pid=$(get_node_field agent pid) cpus=$(taskset -pc $$ | sed 's/.*: //')
  cpu=${cpus%%[-,]*}
  taskset -apc "$cpu" "$agent_pid" >/dev/null
  for _ in 1 2 3; do
    setsid taskset -c "$cpu" sh -c 'echo -20 >/proc/self/autogroup; while :; do :; done' &
    loop_pids+=($!)
  done
  (sleep 6; bin/reprise record --required -- true 2>&1 || true) &
  report=$(measure_load overload -processes $process_count -verbose -- "${copy[@]}" count="$block_count") || true
  kill "${loop_pids[@]}"
  wait
  echo "$report"
  jq -e ".errors == null and .access_count + .dropped_access_count == $process_count * ($base_count + 2 * $block_count)" <<<"$report"
  measure_load after-overload -processes 6 -rate 210 -requests 200
  taskset -apc "$cpus" "$agent_pid" >/dev/null
}

if [ -n "${SPARE_DIRECTORY:-}" ]; then
  mkdir -m 700 "$REPRISE_HOME/data"
  ln -s "$SPARE_DIRECTORY" "$REPRISE_HOME/data/store1"
fi
bin/reprise cluster up >/dev/null
raise_priority
for scenario in "$@"; do
  case $scenario in
  six) flags=(-processes 6 "${typical[@]}" -separate-runs) ;;
  typical) flags=(-processes 400 "${typical[@]}") ;;
  typical-runs) flags=(-processes 400 "${typical[@]}" -separate-runs) ;;
  burst) flags=("${burst[@]}" -requests 30000 -sample-run) ;;
  burst-runs) flags=("${burst[@]}" -requests 30000 -separate-runs) ;;
  netmiko-one) flags=(-processes 1 "${netmiko[@]}") ;;
  netmiko) flags=(-processes 400 "${netmiko[@]}") ;;
  netmiko-runs) flags=(-processes 400 -separate-runs "${netmiko[@]}") ;;
  store-loss-*) measure_store_loss "${scenario#store-loss-}"; continue ;;
  overload) check_overload 10000000; continue ;;
  *) echo "unknown scenario $scenario" >&2 && exit 2 ;;
  esac
  measure_load "$scenario" "${flags[@]}"
done
