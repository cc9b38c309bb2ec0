# The default of a row that an upsert recreated was a stale read

**Found by** an independent test of management scripts.

**Symptom.** `why` confirmed a stale read on a single PostgreSQL server.

**Cause.** An upsert was no source of the columns that it omits.

**Fix.** It explains a change of such a column.

**Cost.** None measured.

**Test.** `TestDefaultOfAnUpsertIsNoStaleRead` in `internal/analysis/causal`.
