#!/bin/bash
# Tests that a device accepts connections.
# shellcheck source=netops.sh
. "${0%/*}/netops.sh"
exec 3<>"/dev/tcp/10.88.3.$((10 + key % 16))/830"
echo "device $((key % 16)) is up at $EPOCHREALTIME"
