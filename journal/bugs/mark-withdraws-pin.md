# `mark` withdrew a concurrent pin

**Found by** independent test under faults.

**How it showed.** `pin` and `mark --failed` both exited with 0, and `rm` without `--force` then deleted the run.

**Cause.** `mark` holds a pin while it saves the mark, and then removed all pins of the run.

**Fix.** It removes only its own pin, and confirms the mark separately if a concurrent `unpin` has removed that.

**Test.** `TestMarkLeavesAConcurrentPin` in `internal/recording/retention`.
