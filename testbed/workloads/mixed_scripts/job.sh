#!/bin/bash
# Usage: job.sh NAME END_TIME. About every 10 s, copies a row from PostgreSQL to the HTTPS API. Each third time, it also asks a router.
iteration=0
while ((EPOCHSECONDS < $2)); do
	rank=$((2 + RANDOM % 30)) iteration=$((iteration + 1))
	version=$(psql -At -h 10.88.3.1 -U postgres -c "SELECT version FROM ports WHERE id = $rank")
	curl -sS --cacert "$API_CERTIFICATE" -X PUT -d "{\"owner\": \"$1.$iteration.$version\"}" \
		-w "$rank $version %{http_code}\n" "https://10.88.3.3/ports/$rank" | tr ' ' :
	if ((iteration % 3 == 1)); then
		ssh -q -F none -o StrictHostKeyChecking=no -o UserKnownHostsFile=/dev/null "10.88.3.$((40 + rank % 8))" \
			"show running-config interface Gi0/$rank" | cksum
	fi
	sleep $((6 + RANDOM % 9))
done
echo "total $1 $((2 * iteration)) 0"
