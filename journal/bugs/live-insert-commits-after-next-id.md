# An insert that committed after the next ID diverged in a live replay

**Found by** the order check, with 8 saturated scripts on 10 keys.

**Symptom.** A query that had seen the row with ID 18 but not that with ID 17 diverged in every attempt.

**Cause.** The first insert drew its ID before the second and committed after the query. No order of whole statements does that.

**Fix.** An attempt that puts off such an insert still executes it before the next user of its sequence, and commits it later.

**Failed attempts.** A second recording of that run still diverges. An `UPDATE` with a predicate was in progress during other commits, and the search finds no order that gives it the same row. A statement cannot be paused between its snapshot and its lock (`TestStatementSpansAWriteOfItsOwnRow`).

**Test.** `TestInsertCommitsAfterTheNextID` in `internal/replay/live`.
