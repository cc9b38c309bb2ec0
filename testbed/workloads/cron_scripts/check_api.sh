#!/bin/sh
# Reports the health of the API.
# shellcheck source=netops.sh
. "${0%/*}/netops.sh"
call_api /reports/delta -o /dev/null -w '%{http_code} %{time_total}\n'
