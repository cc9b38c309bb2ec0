#!/bin/bash
# A race through two hidden components: script -> device -> database -> script.
# Usage: STORE=HOST:PORT DEVICE=HOST:PORT run.sh
# Start the device with -store "$STORE".
. "$(dirname "$0")/../launch.sh"
: "${STORE:?set STORE to HOST:PORT}" "${DEVICE:?set DEVICE to HOST:PORT}"

start_script drain perl drain_link.pl "$DEVICE" "$STORE" "link-$CHANGE"
start_script restore tclsh restore_link.tcl "$DEVICE" "link-$CHANGE"
wait_for_scripts
