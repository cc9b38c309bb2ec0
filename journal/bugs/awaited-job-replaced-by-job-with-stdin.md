# `why` named a background job for which the shell never waited

- **Found by:** an independent test of the fix of [a watchdog named as awaited](background-child-named-as-awaited.md), of which it is a regression.
- **Symptom:** the awaited job killed the shell, and `why` confirmed a wait for a later job that was started with `<&0`.
- **Cause:** a job that signals its shell counts as a watchdog, and a last child with the standard input as the foreground command. The calls of the shell are the same in both cases.
- **Fix:** where that guess is used, `why` says "one of its children, perhaps" and the cause is at most `unconfirmed`.
- **Cost:** so it is for a true watchdog.
- **Tests:** `TestFixedIssues/awaited-job-replaced-by-job-with-stdin` and `TestLastChildIsAwaitedOnlyInPlaceOfAWatchdog`.
