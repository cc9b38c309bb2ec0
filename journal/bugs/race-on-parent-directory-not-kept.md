# A run that renamed a failure's directory expired

**Found by** an independent test of the operator's tools.

**Symptom.** `mv site/current site/old` was no neighbor of a failed `cat site/current/vlans`.

**Cause.** A changed name was not compared with the parents of other paths.

**Fix.** It is. Such a match ranks after all others, since each `mkdir -p` gives one. Higher directories are not in the segment headers.

**Cost.** A failure keeps more runs, within the same bound.

**Test.** `TestRunThatChangedAParentDirectoryIsANeighborAndDisplacesNone`.
