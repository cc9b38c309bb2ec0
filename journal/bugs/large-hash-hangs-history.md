# A large hash hung `history`, `races` and `why`

- **Found by:** Independent test of the connectors.
- **Symptom:** One `HGETALL` of 300,000 fields took over 60 s.
- **Cause:** Each field scanned all operations on its key.
- **Fix:** The operations of a large key are indexed by field. The case takes 3 s.
- **Test:** `TestLargeHashIsAnalyzedInLinearTime`.
- **Cost:** None.
