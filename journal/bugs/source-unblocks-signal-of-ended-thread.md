# Open: `source-unblocks-signal-of-ended-thread`

**Found by** an independent test of the fixes of the client.

**Symptom.** `--source` says `reproduced` for an edit that unblocks a signal which was pending for a thread when that thread ended.

**Cause.** The exit of a thread discards its pending signals, and `findDiscardedSignalGap` has no case for that.

**Fix.** Not attempted.

**Test.** `TestKnownIssues/source-unblocks-signal-of-ended-thread` in `test/reproducers` is expected to fail.
