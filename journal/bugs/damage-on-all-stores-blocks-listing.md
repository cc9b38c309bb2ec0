# The same damage on all three stores blocked every listing

**Found by** an independent test of the operator's tools.

**Symptom.** A backup with one flipped bit in a summary was restored on three stores. `ls`, `cluster backup` and expiry then failed for good.

**Cause.** A store discarded a damaged part only if both peers lacked it. Here each answered that its copy was damaged.

**Fix.** A peer whose copy of a record is corrupt counts as lacking it. One with an I/O error does not.

**Tried.** The same rule for all objects failed `TestDamagedMetadataDeletesNothing`: discarding a link frees its intact blobs. Links, pins, marks and streams that are damaged on all three stores therefore stay, and are reported as damaged.

**Test.** `TestStoresDiscardTheDamagedObjectsOfABackup`.
