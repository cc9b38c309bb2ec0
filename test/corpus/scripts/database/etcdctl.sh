# services: etcd
# etcdctl, a Go program, as a child of a shell script.
set -e
run_etcdctl() { ETCDCTL_API=3 etcdctl --endpoints "$ETCD_URL" --dial-timeout 60s --command-timeout 60s "$@"; }
key=/devices/$SRANDOM
revision=$(run_etcdctl put "$key" "$EPOCHREALTIME" --write-out json | jq .header.revision)
echo "revision $revision: $(run_etcdctl get "$key" --print-value-only)"
