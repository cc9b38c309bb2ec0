# A commit listed a value that `REPLACE` had reset

**Found by** an independent test of the connectors, as a lead.

**Symptom.** After `UPDATE` and `REPLACE` of one row in a transaction, the commit wrote the updated value of a column that `REPLACE` omitted.

**Cause.** Writes were not merged across a write of the whole row.

**Fix.** That write drops the earlier ones of its columns.

**Test.** `TestReplaceDiscardsEarlierWritesOfItsRow` in `internal/analysis/protocol/sql`.
