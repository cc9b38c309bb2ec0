# A live replay went against a `likely` edge and was `reproduced`

**Found by** a review of the documented limits.

**Symptom.** Two requests that had interleaved were forwarded one after the other, with status 0 if no reply differed.

**Cause.** The dropped edge was only counted.

**Fix.** The replay ends with a divergence that names the edge. An edge between the locks of two statements in progress is still only counted, since it does not order them as wholes.

**Test.** `interruptions_test.go` in `internal/replay/live`.
