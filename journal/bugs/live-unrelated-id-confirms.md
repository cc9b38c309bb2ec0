# Open: an unrelated ID confirms a generated one in a live replay

**Found by** an independent test of the check of IDs.

**Symptom.** After a canceled function, a row got ID 1 instead of the recorded 2, and the replay reported `reproduced`. A later statement had selected by `rack_id`, read an older row with ID 1000, or inserted one. `bf99529` diverges on these cases.

**Cause.** From reading: `confirmIDs` accepts any key column that ends in `id` and has at least the first uncertain value.

**Attempts.** None. Accepting only the generated column, with a value that the replay has drawn, remains to be tried.

**Test.** `TestOlderRowDoesNotConfirmAnID`, expected to fail.
