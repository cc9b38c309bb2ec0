#!/bin/bash
# Lost update of a counter in a file. The false fix removes a lock that is older than an hour.
VARIANT="bug"
if [[ $VARIANT != bug ]]; then
    lock_time=$(stat -c %Y counter.lock 2>/dev/null) && ((EPOCHSECONDS - lock_time > 3600)) &&
        [[ $VARIANT == remove_old_lock ]] && rmdir counter.lock
    until mkdir counter.lock 2>/dev/null; do sleep 1; done
fi
read -r count <counter
sleep 0.5
echo $((count + 1)) >"counter.$$"
mv "counter.$$" counter
rmdir counter.lock 2>/dev/null || true
