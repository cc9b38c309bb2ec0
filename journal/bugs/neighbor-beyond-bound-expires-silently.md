# A neighbor beyond the bound expired without notice

**Found by** a comparison of the manual's pages.

**Symptom.** `ls` showed the 65th run that had overlapped a failure like any unrelated run.

**Cause.** Only the selected neighbors reached the listing.

**Fix.** `ls` names the failure that such a run overlapped, so that it can be pinned or combined in time. [The bound](../retention.md#the-other-side-of-a-race) stays: without it, the failures on a shared database keep every run.

**Test.** `TestRunThatChangedAParentDirectoryIsANeighborAndDisplacesNone`.
