#!/bin/sh
# Says that this host is up.
# shellcheck source=netops.sh
. "${0%/*}/netops.sh"
call_redis zadd heartbeats "$(date +%s)" "$(hostname)"
