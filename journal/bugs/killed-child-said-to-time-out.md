# Open: `killed-child-said-to-time-out`

**Found by** an independent test of `why`.

**Symptom.** `why` says that a child timed out if its parent timed out and killed it.

**Cause.** `describeTimeout` says so of any wait that a signal of the same script ended.

**Fix.** One attempt failed: another sentence for an unfinished write whose process has a fatal sender did not change the result.

**Test.** `TestKnownIssues/killed-child-said-to-time-out` in `test/reproducers` is expected to fail.
