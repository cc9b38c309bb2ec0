# A MariaDB statement that failed halfway had no edges

**Found by** an independent test with real programs.

**Symptom.** After `DROP TABLE a, missing`, or an insert of several rows into MyISAM, the reader was not ordered.

**Cause.** A failed statement had only reads.

**Fix.** A failed definition, or a change that may have several rows, is ordered as an indirect write.

**Test.** `TestFailedMySQLStatementMayHavePartlyApplied` in `internal/analysis/protocol/sql`.
