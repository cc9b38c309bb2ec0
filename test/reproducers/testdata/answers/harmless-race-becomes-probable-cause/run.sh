#!/bin/bash
# why blames a harmless race in three forms. CONTROL=1 reads the value into a plain variable.
# shellcheck disable=SC1091,SC2154
. "$(dirname "$0")/../lib/common.sh"
export CONTROL

start_redis REDIS_PORT
cat >main.sh <<'SCRIPT'
redis-cli -p "$REDIS_PORT" mset owner main ticket 1
read -r <resume
case $1 in
control) owner=$(redis-cli -p "$REDIS_PORT" get owner) ;;
export) export OWNER=$(redis-cli -p "$REDIS_PORT" get owner); weekday=$(date +%u) ;;
here-string) read -r owner <<<"$(redis-cli -p "$REDIS_PORT" get owner)" ;;
mget) redis-cli -p "$REDIS_PORT" mget owner ticket >/dev/null ;;
esac
[ -n "$SITE_NAME" ] || { echo "SITE_NAME is not set; ask the owner" >&2; exit 1; }
SCRIPT
forms=(export here-string mget)
[ "$CONTROL" = 1 ] && forms=(control)
wrong_forms=
for form in "${forms[@]}"; do
    record_race "$form" redis-cli -p "$REDIS_PORT" mset owner other ticket 2
    load_cause "$form"
    [ "$cause_confidence" = unconfirmed ] || wrong_forms+=" $form ($cause_kind)"
done
expected="no supported cause"
[ -z "$wrong_forms" ] || report_bug "$expected" "a probable cause for the forms:$wrong_forms"
report_pass "$expected"
