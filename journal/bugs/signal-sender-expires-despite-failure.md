# The sender of a fatal signal expired

- **Found by:** Independent fault test.
- **Symptom:** It expired if its target was in a PID namespace or used `sigwait`.
- **Cause:** Both sides were matched by PID, and only a handler or a death counted as receipt.
- **Fix:** `sigwait` and `signalfd` count. Any sender also matches any run that got a signal, with a rank of its own below all others, which gaps share. A first attempt gave such guesses an ordinary rank, and demoted runs with over 8,192 files. An independent test showed that both displaced real neighbors.
- **Test:** `TestSenderOfASignalConflictsWithEachKindOfTarget`, `TestGuessRanksAfterEveryKnownMatch`.
- **Cost:** A failure that got a signal also keeps overlapping runs that signaled other processes.
