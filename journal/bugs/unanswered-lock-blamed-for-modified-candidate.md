# `why` blamed a lock request for a modified NETCONF candidate

**Found by** an independent test of the device connectors.

**Symptom.** A lock was denied because the candidate had uncommitted changes. `why` named another script's lock request that had timed out, and not the edit.

**Cause.** The refused footprint is a whole datastore, so the writer was chosen by shared words. A lock request shares the most, and changes no data.

**Fix.** A request that only takes or releases locks is no candidate for a violated constraint. A write that "may have" happened now only "may be why" a request was rejected.

**Test.** `TestLockRequestDoesNotModifyTheCandidate` in `internal/debug/explain`.
