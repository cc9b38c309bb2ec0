#!/bin/sh
# Sets the description of a router's interface, and verifies it.
# shellcheck source=netops.sh
. "${0%/*}/netops.sh"
ask_router "configure terminal; interface Gi0/$key; description circuit-$JOB_ID; end" >/dev/null
if ! ask_router "show running-config interface Gi0/$key" | grep -w "circuit-$JOB_ID"; then
	echo "the description of Gi0/$key was not applied" >&2
	exit 1
fi
