# A row that a cascade removed reversed two writes

**Found by** an independent test of the connectors.

**Symptom.** A `DELETE` overlapped a `REPLACE` of the same row and ran first. A later `REPLACE` removed the row through a unique column, and a query found it absent. The first `REPLACE` got a `likely` edge to the `DELETE`.

**Cause.** Cascades counted as a possible source only for a row that had changed without any explanation. Any delete explains an absent row, so that never happened.

**Fix.** An absent row is no evidence for a grade if a statement that may cascade lies between the row's last write and the read. The search still prefers the recorded delete.

**Cost.** Some edges between overlapping SQL statements are now guesses.

**Test.** `TestCascadeMayExplainAbsentRow` in `internal/analysis/infer`.
