# Open: `edit-that-unblocks-pending-signal-reproduced`

**Found by** an independent test of the fixes of the client.

**Symptom.** `--source` says `reproduced` for an edit that unblocks a signal which stayed pending until the exit, and would kill the edited script.

**Cause.** `compareMasks` runs only at a delivery, and the recording has none.

**Fix.** Not attempted.

**Test.** `TestKnownIssues/edit-that-unblocks-pending-signal-reproduced` in `test/reproducers` is expected to fail.
