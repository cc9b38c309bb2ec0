# Open: `why-searches-only-32-runs`

**Found by** a review of the documented limits.

**Symptom.** One run overwrites a script's file, and 32 others then read it. `why` reports a change with no known writer, and names the writer's run only as skipped. With one reader it shows the write.

**Cause.** The search opens at most 32 runs. They all share the file, so the most recent ones rank first.

**No fix was tried.** The runs could be searched in batches.

**Test.** `TestWhyFindsAWriterAmong33OtherRuns` in `test/why` is expected to fail.
