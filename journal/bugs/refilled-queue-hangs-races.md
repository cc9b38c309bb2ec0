# A refilled list of equal elements hung `races`

- **Found by:** Independent test of the connectors.
- **Symptom:** 80,000 equal tokens took over 60 s.
- **Cause:** Each push scanned all earlier pops of its value.
- **Fix:** The pops are kept in one queue for each thread.
- **Test:** `TestRefilledQueueIsAnalyzedInLinearTime`.
- **Cost:** None.
