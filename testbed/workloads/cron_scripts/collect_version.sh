#!/bin/sh
# Caches a router's software version.
# shellcheck source=netops.sh
. "${0%/*}/netops.sh"
call_redis set "version:$((key % 8))" "$(ask_router 'show version' | awk '{ print $NF }')" ex 600
