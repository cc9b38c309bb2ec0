#!/bin/sh
# Usage: isolate.sh PYTHON_FILE [ARGUMENT...]. Runs the file in new network, mount and PID namespaces. Needs root.
library_directory=$(cd "$(dirname "$0")" && pwd)
unshare --net --pid --fork --mount-proc true || exit 2
export PYTHONDONTWRITEBYTECODE=1 PYTHONUNBUFFERED=1 PYTHONPATH="$library_directory" FLEET_REDIS_ADDRESS=192.0.2.1
exec unshare --net --pid --fork --kill-child --mount-proc sh -c \
    'ip link set lo up && ip route add local 192.0.2.1 dev lo || exit 2; /usr/bin/python3 "$@"' sh "$@"
