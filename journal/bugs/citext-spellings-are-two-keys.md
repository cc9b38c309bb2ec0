# Open: `citext-spellings-are-two-keys`

**Found by** a review of the documented limits.

**Symptom.** A transaction updates the row `'Core'`. A read of `'core'` overlaps its commit and returns the new value, but no edge leads from the commit to the read. With one spelling it does.

**Cause.** PostgreSQL text is compared with its case, and the statements do not show the type of the key. Order by time covers only requests that do not overlap.

**No fix was tried.** Ignoring the case would merge different rows of a `text` key.

**Test.** `TestReadFollowsTheWriteOfItsCitextKey` in `internal/analysis/causal` is expected to fail.
