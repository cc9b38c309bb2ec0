#!/bin/bash
# A timeout on one device leaves the two ends of a link with different MTUs.
# Usage: NEAR_DEVICE=HOST:PORT FAR_DEVICE=HOST:PORT run.sh
# Start the near device with, for example, -late-rate 0.2 -late-delay 400ms.
. "$(dirname "$0")/../launch.sh"
: "${NEAR_DEVICE:?set NEAR_DEVICE to HOST:PORT}" "${FAR_DEVICE:?set FAR_DEVICE to HOST:PORT}"

start_script push "$PYTHON" push_mtu.py "link-$CHANGE" 9000 "$NEAR_DEVICE" "$FAR_DEVICE"
wait_for_scripts
sleep 0.2 # The scheduler runs the check after a settling period.
start_script check tclsh check_link.tcl "link-$CHANGE" "$NEAR_DEVICE" "$FAR_DEVICE"
wait_for_scripts
