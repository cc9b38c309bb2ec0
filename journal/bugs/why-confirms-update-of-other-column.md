# `why` confirmed an `UPDATE` of a column on which the failure did not depend

**Found by** an independent test of the clients and connectors.

**Symptom.** A script failed on an old NULL. A bystander that had set another column of that row was `confirmed`.

**Cause.** A trial undid an update whose previous value was unknown by removing its row from the reply, and any shorter reply counted as following from the request.

**Fix.** A trial moves the row of an update only if the query names an updated column after `FROM`. That confirms only if a decoded condition lists values of that column. The same holds for `PATCH` and an HTTP list without a query string.

**Cost.** An update that a query selects by another kind of condition is at best `consistent`.

**Test.** `TestUpdateRemovesARowOnlyThroughACondition`.
