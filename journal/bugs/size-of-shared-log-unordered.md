# Open: a `stat` of a shared output follows only two writers

**Found by** an independent test of the inference's fixes.

**Symptom.** A poll of a log that four workers write has no edge from the first.

**Cause.** The number of writers that a `stat` follows is limited to two.

**Attempts.** Following 256 writers gave 7.9 million edges for 81,000 accesses, and was undone.

**Test.** `TestCheckOfAnOutputFollowsItsFirstWriter`, expected to fail.
