# A host with a round trip of over 1 s never saved a script

**Found by** an independent test of the order.

**Symptom.** With 1.3 s to the stores, a failed script was absent and its run was `succeeded`.

**Cause.** The probe of a store had a fixed timeout of 1 s, so every store counted as down, and each run stayed deferred.

**Fix.** The timeout is three times the last round trip, at least 1 s, and 10 s after a probe without an answer. A store that freezes still counts as down after 1 s.

**Not covered.** A TCP handshake still has 5 s.

**Test.** `TestStoresBehindASlowLinkDoNotCountAsDown`.
