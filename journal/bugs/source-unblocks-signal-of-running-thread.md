# `--source` accepted an edit that unblocks the pending signal of a running thread

**Found by** an independent test of the fixes of the client.

**Symptom.** `--source` said `reproduced` for an edit that unblocks a signal which was pending for a thread that still ran when another one ended the process.

**Cause.** `EndPendingSignals` has only the signals of the exiting thread and of the process. Also, a thread's masks were compared only at its required calls, and one that waits makes none.

**Fix.** The replay halts at a gap if another thread has a signal unblocked only in the edit at an exit, an exec, a kill, or when the signal becomes ignored.

**Cost.** It also halts if no signal was pending, since the recording does not say.

**Test.** `TestEditThatUnblocksSignalOfRunningThreadHalts`.
