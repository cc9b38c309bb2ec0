# Priority-inheritance mutexes, and vfork children that wait for a thread of their parent.
date +%N
set -e
for name in $("$PROGRAMS/waits"); do "$PROGRAMS/waits" "$name"; done
