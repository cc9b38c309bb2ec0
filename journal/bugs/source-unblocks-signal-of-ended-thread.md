# `--source` accepted an edit that unblocks the pending signal of an ended thread

**Found by** an independent test of the fixes of the client.

**Symptom.** `--source` says `reproduced` for an edit that unblocks a signal which was pending for a thread when that thread ended.

**Cause.** The exit of a thread discards its pending signals, and `findDiscardedSignalGap` has no case for that.

**Fix.** The replay halts at a gap when a thread exits with a signal that only the edit has unblocked.

**Cost.** It also halts if no signal was pending, since the recording does not say.

**Test.** `TestEditThatUnblocksSignalOfEndedThreadHalts`.
