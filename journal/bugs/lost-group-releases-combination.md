# The loss of a group released the intact runs of a failed combination

**Found by** emptying three disks under ten combinations: two intact runs went from `with` to an expiry time.

**Cause.** A run kept a combination only through its own copy of the summary, which was in the lost group. Witnesses were saved only for failed scripts, so a marked, pinned or combined run could also vanish, and pass when its name was used again.

**Fix.** A run that has lost data, or has objects and no streams, keeps each combination that names it. Such runs get a witness, and a combination without one of its runs is listed with a gap.

**Test.** `TestLossOfAFailedRunReleasesNoRunThatWasCombinedWithIt`, `TestLaterScriptHidesNoLossOfAPassingRunThatAUserHasKept`.
