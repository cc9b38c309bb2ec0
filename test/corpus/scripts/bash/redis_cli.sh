# services: redis
# redis-cli, with a lock that expires.
set -e
run_redis() { redis-cli -u "redis://$REDIS" "$@"; }
lock=lock:$SRANDOM
run_redis set "$lock" $$ nx px 30
until [[ $(run_redis set "$lock" $$ nx px 30) == OK ]]; do attempt_count=$((attempt_count + 1)); done
echo "acquired $lock after ${attempt_count:-0} retries"
run_redis time
