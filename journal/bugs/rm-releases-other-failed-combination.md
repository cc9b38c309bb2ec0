# `rm` or `unpin` of a combination affected others of the same runs

**Found by** an independent review of the retention fixes.

**How it showed.** `rm NAME` deleted a recording that had been sealed without a name or pinned by its ID. `unpin` withdrew the pins of another combination, or those that an earlier release had saved for single runs.

**Cause.** A combination was identified by the names of its runs.

**Fix.** A pin has the tag of the name or ID that was pinned. `rm` leaves recordings that precede the name, are pinned by ID, or have the record of a seal without a name.

**Cost.** `unpin ID` does not undo `pin NAME`, and says that other pins remain.

**Test.** `TestCommandsOnOneCombinationLeaveAnotherOfTheSameRuns` and `TestUnpinOfANewCombinationLeavesUntaggedPins` in `internal/recording/retention`.
