# `why` reported a second connection that did not exist

**Found by** an independent test of the fixes.

**Symptom.** After `BEGIN`, `UPDATE`, `ROLLBACK` and `SELECT` on one connection, the script had "read the table on another connection".

**Cause.** `FindUncommittedChange` excluded the same transaction, but not the same connection.

**Fix.** It excludes the same connection.

**Test.** `TestReadAfterARollbackIsNotOnAnotherConnection`.
