#!/bin/bash
# Usage: host.sh SCENARIO...
# Runs each scenario of docs/recording-performance.md against a new local cluster and prints
# its report. It needs bin/reprise, bin/recordload and jq, and root to raise the nodes' priority.
set -eu
REPRISE_HOME=$(mktemp -d)
export REPRISE_HOME
trap 'bin/reprise cluster down >/dev/null; rm -rf "$REPRISE_HOME"' EXIT
bin/reprise cluster up >/dev/null
# This stands in for CPUWeight in the agent's systemd unit, and for the stores' own machines.
for pid in $(bin/reprise cluster status --json | jq .pid); do
  echo -20 >"/proc/$pid/autogroup"
done

typical=(-rate 210 -requests 600)
burst=(-processes 400 -rate 5000 -requests 15000 -kvstores 16)
netmiko=(-- /usr/bin/python3 -c 'import netmiko')
copy=(dd if=/dev/zero of=/dev/null bs=64 status=none)

# Each script makes two accesses per block, and as many others as a script that copies none.
# The counts that are saved and the counts in gaps must add up to that.
check_overload() {
  local process_count=24 block_count=$1 base_count report
  base_count=$(bin/recordload -processes 1 -- "${copy[@]}" count=0 | jq .access_count)
  (sleep 4 && bin/reprise record --required -- true 2>&1 || true) &
  report=$(bin/recordload -processes $process_count -- "${copy[@]}" count="$block_count")
  wait
  jq -c '.run = "overload" | del(.delay_counts)' <<<"$report"
  jq -e ".access_count + .dropped_access_count == $process_count * ($base_count + 2 * $block_count)" <<<"$report"
}

for scenario in "$@"; do
  case $scenario in
  six) flags=(-processes 6 "${typical[@]}" -separate-runs) ;;
  typical) flags=(-processes 400 "${typical[@]}") ;;
  typical-runs) flags=(-processes 400 "${typical[@]}" -separate-runs) ;;
  burst) flags=("${burst[@]}") ;;
  burst-runs) flags=("${burst[@]}" -separate-runs) ;;
  netmiko-one) flags=(-processes 1 "${netmiko[@]}") ;;
  netmiko) flags=(-processes 400 "${netmiko[@]}") ;;
  netmiko-runs) flags=(-processes 400 -separate-runs "${netmiko[@]}") ;;
  overload) check_overload 10000000; continue ;;
  *) echo "unknown scenario $scenario" >&2 && exit 2 ;;
  esac
  bin/recordload "${flags[@]}" | jq -c --arg scenario "$scenario" '.run = $scenario | del(.delay_counts)'
done
