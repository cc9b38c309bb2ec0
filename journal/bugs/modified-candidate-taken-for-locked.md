# A lock that timed out was taken for the holder of a modified candidate

**Found by** an independent test of the clients and connectors.

**Symptom.** It got a reversed `likely` edge from a later unlock.

**Cause.** Every `lock-denied` read the lock as held, although RFC 6241 also uses it for uncommitted changes.

**Fix.** With session ID 0, or a message that says "modified", it reads the candidate instead.

**Cost.** None was measured.

**Test.** `TestModifiedCandidateHasNoLockHolder`.
