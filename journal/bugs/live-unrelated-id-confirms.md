# An unrelated ID confirmed a generated one in a live replay

**Found by** an independent test of the check of IDs.

**Symptom.** After a canceled function, a row got ID 1 instead of the recorded 2, and the replay reported `reproduced`. A later statement had selected by `rack_id`, read an older row with ID 1000, or inserted one. `bf99529` diverges on these cases.

**Cause.** `confirmIDs` accepted any key column that ends in `id` and has at least the first uncertain value.

**Fix.** The catalog names the column of each sequence. A value counts only if this replay drew it after the sequence became uncertain. A statement that selects by the ID
counts only if one ID was drawn: with two rows and a shift of one, `WHERE id = 2` finds a row in both histories.

**Test.** `TestOnlyADrawnIDOfTheGeneratedColumnConfirms`.
