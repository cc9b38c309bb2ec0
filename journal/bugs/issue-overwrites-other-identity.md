# `cluster issue` replaced another holder's identity

- **Found by:** Independent test of the operator's tools.
- **Symptom:** It exited with 0, and the other certificate and key were gone.
- **Cause:** It compared the names only for a file outside the home.
- **Fix:** It always does.
- **Test:** `TestIssueReplacesOnlyTheIdentityOfTheSameName`.
- **Cost:** To give a home to another name, delete its identity first.
