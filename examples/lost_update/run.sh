#!/bin/bash
# Two allocators update one table in the configuration database without a lock.
# Usage: STORE=HOST:PORT [ALLOCATOR=allocate_vlan_redis.py] run.sh
. "$(dirname "$0")/../launch.sh"
: "${STORE:?set STORE to the HOST:PORT of the configuration database}"

start_script rollout "$PYTHON" rollout.py "$STORE" "$CHANGE" acme globex
start_script allocator-a "$PYTHON" "${ALLOCATOR:-allocate_vlan.py}" "$STORE" "$CHANGE"
start_script allocator-b "$PYTHON" "${ALLOCATOR:-allocate_vlan.py}" "$STORE" "$CHANGE"
wait_for_scripts
