# SCAN over keys with a lifetime exhausted the memory of a live replay

**Found by** an independent test of the connectors.

**Symptom.** One iteration over 20,000 such keys took over 4 GiB.

**Cause.** Each step checked every matching key for expiry.

**Fix.** Only the first step does. The elements of later steps are not compared.

**Test.** `TestExpirationsOfScanAreNotQuadratic` in `internal/replay/live`.
