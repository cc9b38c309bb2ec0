#!/bin/bash
# Lists the most frequent owners of a range of ports.
# shellcheck source=netops.sh
. "${0%/*}/netops.sh"
query_database "SELECT owner FROM ports WHERE id BETWEEN $key AND $key + 200" | sort | uniq -c | sort -rn | sed -n 1,3p
