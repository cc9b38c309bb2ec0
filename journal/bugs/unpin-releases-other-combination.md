# `unpin` of one combination released the runs of another

**Found by** independent test of the stores.

**How it showed.** Two pinned combinations shared a run. After `unpin` of one, the run expired, while `ls` showed the other as pinned.

**Cause.** A pin did not say who had saved it, and `unpin` removed all pins of each run.

**Fix.** A pin's name starts with a tag for its run or combination (`internal/recording/pins.go`), and `unpin` of a combination removes only its own. A pin of an earlier release stays while another combination that such a release pinned has the run.

**Cost.** `unpin` of a combination lists all combinations. Earlier releases treat the new names as any other pin.

**Test.** `TestUnpinOfACombinationLeavesOtherPins` and `TestUnpinOfACombinationLeavesUntaggedPinsOfAnother` in `internal/recording/retention`.
