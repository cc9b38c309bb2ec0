# `seal --runs A --runs B` combined only B

- **Found by:** A lead of an independent test.
- **Symptom:** The runs of the first flag were not in the combination, and could expire.
- **Cause:** The flag library keeps the last value.
- **Fix:** A repeated `--runs`, `--host` or `--peer` is a usage error.
- **Test:** `TestRepeatedRunFilterIsAnError`.
- **Cost:** None.
