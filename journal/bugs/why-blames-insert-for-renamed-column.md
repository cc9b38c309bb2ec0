# `why` blamed an `INSERT` for a missing column

**Found by** an independent test of the clients and connectors.

**Symptom.** A bystander "changed" the table, "so" the statement was rejected. The `ALTER TABLE` was not shown.

**Cause.** Any overlapping write counted as the reason for an SQL error other than a violation, and a write without a footprint was dropped once a known row had been written.

**Fix.** Only a definition explains a missing object. The link is established if it has the name that the error quotes.

**Cost.** None.

**Test.** `TestSQLErrorIsBlamedOnlyOnAStatementThatCanCauseIt`.
