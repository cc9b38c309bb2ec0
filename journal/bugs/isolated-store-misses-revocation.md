# Open: a store that missed a revocation serves its holder

**Found by** a review of the documented limits, and reproduced with real processes.

**Symptom.** A store was down during `cluster revoke`, which named it. Started without its peers, it let the revoked reader read a run. It refused that reader once a peer was up.

**Why no fix is possible.** No message has reached it. It could only refuse every reader, but a single store must serve saved recordings. `store.reads_need_peer` lets a fleet choose that.

**Test.** `TestStoreThatMissedARevocationRefusesTheCertificate` is expected to fail. `TestIsolatedStoreServesReadersUnlessReadsNeedAPeer` checks the setting.
