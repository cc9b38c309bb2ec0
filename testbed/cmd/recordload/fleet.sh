#!/bin/bash
# The fleet scenarios of journal/earlier-measurements.md. Copy FLEET, reprise and recordload to every machine, and put the two on PATH.
#
#   fleet.sh init FLEET HOST_COUNT NAME=HOST:PORT...   issues the homes; the stores are as for 'reprise cluster init'
#   fleet.sh store FLEET NAME DATA METRICS             runs a store, and prints its load each second
#   fleet.sh host FLEET INDEX DATA METRICS SCENARIO RUN GROUPS START
#                                                      runs an agent and a load on one host, and prints the report
#   fleet.sh check FLEET RUN <REPORTS                  merges the hosts' reports, and adds what the stores hold
#
# DATA is a data directory, METRICS a local address, GROUPS a regular expression of group numbers, and START a Unix time.
set -eu -o pipefail
action=$1 fleet=$(realpath "$2")
shift 2

# copy_home SOURCE TARGET GROUPS SETTING... copies a home with only the groups that match, and appends the settings.
copy_home() {
  mkdir -p "$2"
  cp -r "$fleet/homes/$1/certificates" "$2"
  {
    awk -v RS= -v ORS='\n\n' "!/^\\[\\[groups/ || /name = \"group($3)\"/" "$fleet/reprise.toml"
    printf '%s\n' "${@:4}"
  } >"$2/reprise.toml"
}

# start_node HOME ARGUMENT... starts a node that ends with this script. Its priority stands in for CPUWeight in the systemd unit.
start_node() {
  REPRISE_HOME=$1 nice -n -20 reprise "${@:2}" 2>>"$1/log" &
  node_pid=$!
  trap 'kill $node_pid; wait $node_pid' EXIT
}

issue_homes() {
  export REPRISE_HOME=$fleet
  reprise cluster init "${@:2}"
  for store in "${@:2}"; do reprise cluster issue store "${store%%=*}" -o "$fleet/homes/${store%%=*}"; done
  for index in $(seq 0 $(($1 - 1))); do reprise cluster issue agent "host$index" -o "$fleet/homes/host$index"; done
  reprise cluster issue reader reader -o "$fleet/homes/reader"
}

run_store() {
  copy_home "$1" "$2" '.*' '[store]' "metrics_address = \"$3\""
  start_node "$2" store --name "$1"
  echo "$node_pid" >"$2/pid"
  echo "time machine_idle_seconds cpu_seconds caught_up pulled_bytes sync_seconds sync_count written_bytes"
  while sleep 1 && kill -0 $node_pid; do
    curl -s -m 5 "$3/metrics" | awk -v time="$(date +%s.%2N)" -v idle="$(cut -d' ' -f2 /proc/uptime)" '
      /^(process_cpu_seconds_total|reprise_store_(caught_up|pulled_bytes_total|sync_seconds_(sum|count)|written_bytes_total)) / { values = values " " $2 }
      END { print time, idle values }' || true
  done
}

# Reads 64 KiB of random bytes every 16 ms for 12 s, and prints their checksum.
random_reader='
import os, time, zlib
source, checksum, start = os.open("/dev/urandom", os.O_RDONLY), 0, time.monotonic()
for index in range(750):
    checksum = zlib.crc32(os.read(source, 65536), checksum)
    time.sleep(max(0, start + index * 0.016 - time.monotonic()))
print(checksum)'

run_host() {
  local index=$1 data=$2 metrics=$3 scenario=$4 run=$5 groups=$6 start=$7 flags
  copy_home "host$index" "$data/agent" "$groups" '[agent]' "host = \"host$index\"" "metrics_address = \"$metrics\""
  copy_home reader "$data/reader" '.*'
  start_node "$data/agent" agent
  local six=(-processes 6 -keys 2000) burst=(-rate 4700 -pipeline 16)
  case $scenario in
  start) flags=("${six[@]}" -rate 210 -requests 500) ;;
  typical) flags=("${six[@]}" -rate 210 -requests 2100) ;;
  typical-runs) flags=("${six[@]}" -rate 210 -requests 2100 -separate-runs) ;;
  mixed) # 402 scripts at the burst rate, and the others at the typical rate
    if ((index < 67)); then flags=("${six[@]}" "${burst[@]}" -requests 117500); else flags=("${six[@]}" -rate 210 -requests 5250); fi ;;
  burst) flags=("${six[@]}" "${burst[@]}" -requests 155000) ;;
  bytes-*) flags=(-processes "${scenario#bytes-}" -separate-runs -replays 1 -- /usr/bin/python3 -IS -c "$random_reader") ;;
  *) echo "unknown scenario $scenario" >&2 && exit 2 ;;
  esac
  # A run covers 67 hosts. Every 50th host has its own, of which it checks the counts and replays a sample.
  if ((index % 50 == 0)) || [[ $scenario == bytes-* ]]; then
    flags=(-run "$run-host$index" -reader-home "$data/reader" "${flags[@]}")
  else
    flags=(-run "$run-$((index / 67))" -reader-home '' "${flags[@]}")
  fi
  until curl -sf "$metrics/health" >/dev/null || (($(date +%s) >= start)); do sleep 0.5; done
  recordload -reprise "$(command -v reprise)" -home "$data/agent" -metrics "$metrics" -name-prefix "host$index-" -start-time "$start" "${flags[@]}"
}

check_run() {
  local merged stored
  merged=$(recordload -merge)
  stored=$(REPRISE_HOME=$fleet/homes/reader reprise seal "$1.all" --runs "$1-*" --json)
  jq -cs --arg run "$1" '{$run, stored: (.[0] | del(.runs))} + .[1]' <<<"$stored $merged"
}

case $action in
init) issue_homes "$@" >/dev/null ;;
store) run_store "$@" ;;
host) run_host "$@" ;;
check) check_run "$@" ;;
*) echo "unknown action $action" >&2 && exit 2 ;;
esac
