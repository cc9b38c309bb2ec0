# Passwords late in a large SQL result were shown

- **Found by:** An independent test of the fixes.
- **Symptom:** `logs` showed the passwords after the first 4,096 cells.
- **Cause:** Masking saw only the rows that the decoder keeps for inference.
- **Fix:** It also gets the other rows, if a column has the name of a secret.
- **Test:** `installed_files_test.go` in `internal/debug/inspect`.
- **Cost:** None known.
