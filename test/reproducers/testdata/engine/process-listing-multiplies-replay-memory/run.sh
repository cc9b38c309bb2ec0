#!/bin/bash
# Exits with 1 if the bug shows, 0 if the result is right, and 2 if the set-up failed. CONTROL=1 omits the trigger.
# shellcheck source=/dev/null
. "$(dirname "$0")/../../replay/lib/common.sh"

# Each of 200 independent scripts holds 10 MB, and lists /proc once, as psutil.pids() does.
listed_path=/proc
[ "$CONTROL" = 0 ] || listed_path=/usr
mkfifo start
exec 3<>start
for index in $(seq 200); do
	record_script fleet "script$index" "$PYTHON" -c 'import os, signal, sys
content = b"x" * 10_000_000
signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGUSR1])
os.write(1, b"%d\n" % os.getpid())
signal.sigwait([signal.SIGUSR1])
os.listdir(sys.argv[1])' "$listed_path" >&3 &
done
timeout 60 head -200 <&3 >pids.txt
xargs kill -USR1 <pids.txt
wait
require_no_gap fleet
"$REPRISE" replay fleet >replay.out 2>replay.err &
replay_pid=$! peak_megabytes=0
while kill -0 "$replay_pid" 2>/dev/null; do
	megabytes=$(for pid in "$replay_pid" $(pgrep -P "$(pgrep -d, -P "$replay_pid" || echo "$replay_pid")"); do echo "/proc/$pid/smaps_rollup"; done |
		xargs cat 2>/dev/null | awk '/^Pss:/ { size += $2 } END { print int(size / 1024) }')
	peak_megabytes=$((megabytes > peak_megabytes ? megabytes : peak_megabytes))
	sleep 0.1
done
wait "$replay_pid" || fail_setup "replay: $(tail -1 replay.err)"
echo "expected: a peak of under 1200 MB; actual: $peak_megabytes MB ($(tail -1 replay.err))"
[ "$peak_megabytes" -lt 1200 ] || exit 1
