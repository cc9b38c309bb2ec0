# The rest of a removed script stayed while its run name was in use

**Found by** independent test of the stores.

**How it showed.** After `rm` of a running daemon, `logs` showed its later output for as long as its successor ran.

**Cause.** Remainders were looked for only in sealed runs that had failed or had a gap. Their removal also ignored the combinations that needed them.

**Fix.** `rm` saves a tombstone that says that the run has removed scripts. The stores examine every run with one, and remove a start once it has been silent for 5 s, unless a combination keeps it.

**Cost.** One more request to each store whenever maintenance sees new objects in a run.

**Test.** `TestRestOfARemovedScriptIsRemovedWhileItsNameIsInUse` and `TestFailedCombinationKeepsTheRestOfARemovedScript` in `internal/recording/retention`.
