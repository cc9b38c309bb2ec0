# A group on new machines accepted revoked certificates

- **Found by:** A review of the documented limits.
- **Symptom:** A reader that was revoked after the backup could read again.
- **Cause:** Only the authority's home still had the revocation.
- **Fix:** `cluster issue store` copies the revocations to the store's home. `doctor` in the authority's home, which is the last step of a restore, saves those that the stores lack.
- **Test:** `TestRevocationOutlastsTheLossOfAllMachines`.
- **Cost:** With homes from before the revocation, the certificate works until `doctor` has run.
