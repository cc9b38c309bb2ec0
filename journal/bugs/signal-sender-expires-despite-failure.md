# The sender of a fatal signal expired

- **Found by:** Independent fault test.
- **Symptom:** It expired if its target was in a PID namespace or used `sigwait`.
- **Cause:** Both sides were matched by PID, and only a handler or a death counted as receipt.
- **Fix:** `sigwait` and `signalfd` count. Where no PID can match, as with a PID namespace or `sudo kill`, all such senders and targets share one resource.
- **Test:** `TestSenderOfASignalConflictsWithEachKindOfTarget`.
- **Cost:** A failure with a PID namespace also keeps overlapping runs that signaled other processes.
