# `verify` took another group's code for a store's own

- **Found by:** Independent test of the operator's tools.
- **Symptom:** A store with a damaged libc was `identical` for all runs.
- **Cause:** A read of a blob started in the group that its hash selects, and fell back to any other.
- **Fix:** The named store is asked first, and another group only if that store lacks the blob.
- **Test:** `TestNoOtherGroupAnswersForTheBlobOfOneStore`.
- **Cost:** A store that is down now fails `verify` even if its group has no part of the run.
