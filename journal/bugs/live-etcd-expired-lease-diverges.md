# The use of an expired etcd lease could not be reproduced

**Found by** an independent test of the connectors.

**Symptom.** A put that had failed with "requested lease not found" succeeded on the scratch service.

**Cause.** Expiry was emulated by deleting keys, and the lease itself lasted a year.

**Fix.** A lease is revoked before a failed request that names it, if its recorded deadline has passed.

**Test.** `TestEtcdLeaseEndsOnlyAfterItsRecordedDeadline` in `internal/replay/live`.
