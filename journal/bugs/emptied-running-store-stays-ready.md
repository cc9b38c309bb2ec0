# A running store did not notice that its files were deleted

**Found by** an independent test of the operator's tools.

**Symptom.** `/health` and `doctor` reported a complete copy that no longer existed.

**Cause.** Only a start compared the store's memory with its disk.

**Fix.** The periodic disk probe ends the incarnation if its epoch files are gone. The next one catches up from the peers.

**Test.** `TestRunningStoreRefillsItsEmptiedDirectory`.
