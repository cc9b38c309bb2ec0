# A deleted or expired counter looked like a stale read

**Found by** an independent test of the connectors.

**Symptom.** After two `HINCRBY` and a `DEL`, an `HGET` that returned nil got a false `stale_read` edge, or a reversed `likely` edge if it had been delayed. Expiry had the same effect.

**Cause.** For a counter, "absent" is rewritten to 0. The rules for a delete of the whole key and for expiry still compared with "absent", so only the initial state explained the read.

**Fix.** Rewritten operations carry a flag, and those rules ask `mayBeAbsent`.

**Test.** `TestDeletedHashExplainsAbsentCounter` and `TestExpiryExplainsAbsentCounter` in `internal/analysis/causal`.
