# A cloned spool revived a removed run

Found by the independent test of the operator's tools, on a cloned host that had its own certificate.

**Cause.** The agent asked whether the file's origin stream was removed under the name of its present certificate. The tombstone had the earlier name.

**Fix.** A spool file records the owner's prefix, and a store lets any agent ask about a stream whose random name it knows. The answer shows only whether it is removed, and its size.
Files of earlier releases have no prefix, and stores of earlier releases refuse the question. Both behave as before.

**Test.** `TestSpoolOfAnotherCertificateDoesNotReviveRemovedRun`.
