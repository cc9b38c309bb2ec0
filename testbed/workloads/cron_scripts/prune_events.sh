#!/bin/sh
# Deletes a site's old events.
# shellcheck source=netops.sh
. "${0%/*}/netops.sh"
query_database "DELETE FROM events WHERE site = $key AND created < now() - interval '1 minute' RETURNING id" | wc -l
