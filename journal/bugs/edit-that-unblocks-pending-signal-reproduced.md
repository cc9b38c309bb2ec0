# An edit that unblocked a pending signal was `reproduced`

**Found by** an independent test of the fixes of the client.

**Symptom.** `--source` said `reproduced` for an edit that unblocks a signal which stayed pending until the exit, and would kill the edited script.
So it did if the signal was read from a signalfd or discarded, or if the edit blocked it later or unblocked it briefly.

**Cause.** The masks were compared only at a delivery, and only as of the last call. The arrival of a blocked signal has no event.

**Fix.** Replay tracks what the edit has unblocked during the whole interval in which the recording blocks it. The end of a process records its pending signals.
Where they are unknown (a kill, `SIG_IGN`, an earlier recording), such an edit halts at a gap.

**Cost.** One more system call at the exit of a process that blocks signals. An edit diverges even if the signal arrived after it had blocked it again.

**Test.** `TestEditOfCallWithEffectDiverges` and `TestEditThatUnblocksSignalHaltsOnlyIfItMayBePending`.
