# `doctor` called an identity valid after its authority had expired

- **Found by:** A review of the known limits.
- **Symptom:** No connection would work, with no warning beforehand.
- **Cause:** It checked only the holder's certificate, which outlasts the authority's.
- **Fix:** It checks both.
- **Test:** `TestIdentityIsValidOnlyAsLongAsItsAuthority`.
- **Cost:** None.
