# `rm 4711` of an absent run removed another run

**Found by** independent reading of the operator's tools.

**How it showed.** If no run had the name, `rm` removed the run whose recording ID started with those four digits.

**Cause.** Every command accepted an ID prefix of four digits.

**Fix.** `rm` and `unpin` need the 12 digits that `ls` shows. `pin` and `mark` say when they take a shorter name for an ID.

**Test.** `TestNameOfAnAbsentRunRemovesNoRecordingWithThatIDPrefix` in `internal/recording/retention`.
