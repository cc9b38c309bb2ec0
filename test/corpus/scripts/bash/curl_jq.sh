# services: https
# curl over HTTPS, parsed by jq.
set -eo pipefail
for site in $RANDOM $RANDOM; do
    curl --silent --cacert "$HTTPS_CA" --data "site=$site" "$HTTPS_URL/sites/$site" | jq -c '{path, token, time: now}'
done
