# One absent blob made a whole run unreadable

- **Found by:** Independent fault test.
- **Symptom:** After two groups were restored from copies that ended 2.5 s apart, `export`, `logs` and `replay` failed even for scripts that had ended long before.
- **Cause:** The manifest listed blobs that no store had.
- **Fix:** It omits them, and has a `data_loss` gap for each event that names one.
- **Test:** `TestCodeThatNoStoreHasIsAGapUntilItReturns`.
- **Cost:** The seal of such a run reads the events of the affected streams, not only their headers.
