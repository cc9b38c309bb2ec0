# A failed run with an unreadable manifest released its neighbors

**Found by** a review of the documented limits.

**How it showed.** After an hour of failed reads, the stores expired runs as if the failed run did not exist.

**Cause.** Its index entry stayed empty.

**Fix.** The entry gets the saved summary, and counts as having shared something with every run that overlapped it.

**Test.** `TestFailedRunThatStaysUnreadableKeepsAllThatOverlappedIt` in `internal/recording/retention`.
