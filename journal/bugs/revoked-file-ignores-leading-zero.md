# A serial with a leading zero was not revoked

**Found by** an independent test of the operator's tools.

**Symptom.** A line of `authority/revoked` that was copied from `openssl` had no effect.

**Cause.** Serials were compared as text.

**Fix.** The file and `cluster revoke` normalize them.

**Test.** `TestRevocationFileTakesSerialsAsOpenSSLPrintsThem`.
