#!/bin/bash
# why rules out a real race in two forms. CONTROL=1 writes the file directly.
# shellcheck disable=SC1091,SC2154
. "$(dirname "$0")/../lib/common.sh"
export CONTROL

start_redis REDIS_PORT
touch profile-9000.cfg
cat >main.sh <<'SCRIPT'
get_mtu() { redis-cli -p "$REDIS_PORT" get mtu; }
redis-cli -p "$REDIS_PORT" set mtu 9000
read -r <resume
case $1 in
control) get_mtu >mtu.txt; grep -q 9000 mtu.txt ;;
rename) get_mtu >mtu.tmp; mv mtu.tmp mtu.txt; grep -q 9000 mtu.txt ;;
path) [ -e "profile-$(get_mtu).cfg" ] ;;
esac || { echo "verify failed" >&2; exit 1; }
SCRIPT
forms=(rename path)
[ "$CONTROL" = 1 ] && forms=(control)
wrong_forms=
for form in "${forms[@]}"; do
    record_race "$form" redis-cli -p "$REDIS_PORT" set mtu 1500
    load_cause "$form"
    grep -q '"refuted"' why.json && wrong_forms+=" $form"
done
expected="the race is not ruled out"
[ -z "$wrong_forms" ] || report_bug "$expected" "it is ruled out for the forms:$wrong_forms"
report_pass "$expected"
