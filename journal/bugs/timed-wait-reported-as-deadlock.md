# `why` called a pause of a thread a deadlock

- **Found by:** An independent test of `why`.
- **Symptom:** "No thread was left to wake them", although the thread resumed by itself.
- **Cause:** Every wait on a futex counted as parked.
- **Fix:** A wait that ended by its own timeout counts as a sleep.
- **Test:** `TestTimedWaitOfAThreadIsNoDeadlock`.
- **Cost:** Threads that wait for each other, each with a timeout, are a `lock_wait`.
