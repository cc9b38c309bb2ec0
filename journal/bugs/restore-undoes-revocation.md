# Restoring all stores undid a revocation

**Found by** an independent test of the operator's tools.

**Symptom.** After the only group was restored from earlier backups, a revoked reader read new recordings.

**Cause.** Revocations existed only in the data directories.

**Fix.** Each store keeps a copy in its cache directory, refuses those serials too, and saves them again. A first attempt only refused them, and named the file after the store's certificate, so a renewal lost them. Still open: after `authority/` is restored, `revoke NAME` does not know the certificates that were issued since.

**Cost.** None measured.

**Test.** `TestRestoredGroupStillKnowsLaterGroupsAndRevocations` in `test/operations`.
