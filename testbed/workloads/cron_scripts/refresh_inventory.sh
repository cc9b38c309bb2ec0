#!/bin/bash
# Replaces the cached facts of a site.
# shellcheck source=netops.sh
. "${0%/*}/netops.sh"
call_redis del "inventory:$key" >/dev/null
state=$(query_database "SELECT state FROM sites WHERE id = $key")
call_redis hset "inventory:$key" state "$state" uplink "Gi0/$key" >/dev/null
call_redis sadd cached_sites "$key" >/dev/null
echo "site $key is $state"
