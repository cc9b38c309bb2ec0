# A combination with a marked or later failed run expired

**Found by** independent tests of the stores and under faults.

**How it showed.** The passing run of a combination expired if the failed one had been marked, or had failed after the seal.

**Cause.** "Failed" and "kept" had four definitions. That of a combination read only the exit statuses at the time of the seal.

**Fix.** `internal/recording/kept.go` has the one definition, which expiry, `ls` and the publisher share. A combination keeps its runs while any of them may have failed now. The seal of a failed combination ends with a record that makes the stores read its runs again.

**Cost.** Each store builds its index of the runs again after the upgrade.

**Test.** `TestCombinationFollowsThePresentStateOfItsRuns` and `TestCombinationWithAGapThatMayHideAFailureKeepsItsRuns` in `internal/recording/retention`.
