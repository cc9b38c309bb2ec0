#!/bin/bash
# Usage: job.sh NAME END_TIME RATE SPEEDUP. About every 10 s / SPEEDUP, copies a row from PostgreSQL to the HTTPS API.
# Each third time, it also asks a router. The iterations follow a schedule, so a slow host loses no process.
IFS=, read -ra addresses <<<"$ROUTERS"
iteration=0 next_time_us=${EPOCHREALTIME/./}
while ((next_time_us < $2 * 1000000)); do
	rank=$((2 + RANDOM % 30)) iteration=$((iteration + 1))
	version=$(psql -At -h "$POSTGRES_HOST" -U postgres -c "SELECT version FROM ports WHERE id = $rank")
	# Without --resolve, curl would look up a name in a thread, and the trace check assumes that it has none.
	curl -sS --cacert "$API_CERTIFICATE" --resolve "$API_HOST:443:$API_ADDRESS" -X PUT -d "{\"owner\": \"$1.$iteration.$version\"}" \
		-w "$rank $version %{http_code}\n" "https://$API_HOST/ports/$rank" | tr ' ' :
	if ((iteration % 3 == 1)); then
		ssh -q -F none -o StrictHostKeyChecking=no -o UserKnownHostsFile=/dev/null "ssh://${addresses[rank % ${#addresses[@]}]}" \
			"show running-config interface Gi0/$rank" | cksum
	fi
	((next_time_us += (6 + RANDOM % 9) * 1000000 / $4, delay_us = next_time_us - ${EPOCHREALTIME/./}))
	sleep "$((delay_us > 0 ? delay_us : 0))e-6"
done
echo "total $1 $((2 * iteration)) 0"
