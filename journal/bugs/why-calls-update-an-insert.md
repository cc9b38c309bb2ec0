# `why` called an `UPDATE` of another row an insert

**Found by** an independent test of the clients and connectors.

**Symptom.** A bystander "inserted" a row that it had updated, and the real inserter was not shown.

**Cause.** The last overlapping write was taken whatever its link to the error, and the sentence did not check its action.

**Fix.** The write with the best link is taken, also among inserts without column names. An update explains a duplicate only by a value that it set, and is never called an insert.

**Cost.** None.

**Test.** `TestSQLErrorIsBlamedOnlyOnAStatementThatCanCauseIt`.
