# A restored authority left certificates valid

**Found by** a review of the restore procedure.

**Symptom.** `cluster revoke NAME` succeeded, but missed the certificates that were issued after the backup of `authority/`.

**Cause.** A revocation was a serial, and only the authority lists those.

**Fix.** The command also saves the hash of the name with the time. Stores, clients and workers refuse each certificate of that name that was issued until then, and the authority dates a new one later. The first fix also took any unlisted serial, and so reported a mistyped one as revoked.

**Cost.** A new form of revocation, which stores of earlier releases copy but ignore. Workers ask the stores once more for each check.

**Test.** `TestRestoredAuthorityRevokesLaterCertificates` and `TestRevocationOfANameAppliesToServers`.
