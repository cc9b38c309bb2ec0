#!/bin/bash
# diff equates different changes. CONTROL=1 compares SET with DEL.
# shellcheck disable=SC1091,SC2154
. "$(dirname "$0")/../lib/common.sh"
export CONTROL

start_redis REDIS_PORT
forms=(counter transaction)
[ "$CONTROL" = 1 ] && forms=(control)
declare -A first_commands=([counter]='incr slots' [transaction]='multi\ndel list\nrpush list a\nexec' [control]='set key 1')
declare -A second_commands=([counter]='decr slots' [transaction]='multi\nrpush list a\nexec' [control]='del key')
missed_forms=
for form in "${forms[@]}"; do
    printf '%b\n' "${first_commands[$form]}" | record_script "$form-1" main redis-cli -p "$REDIS_PORT" || fail_setup "record failed"
    printf '%b\n' "${second_commands[$form]}" | record_script "$form-2" main redis-cli -p "$REDIS_PORT" || fail_setup "record failed"
    "$REPRISE" diff "$form-1" "$form-2" | grep "same order" && missed_forms+=" $form"
done
expected="diff reports a difference"
[ -z "$missed_forms" ] || report_bug "$expected" "none for the forms:$missed_forms"
report_pass "$expected"
