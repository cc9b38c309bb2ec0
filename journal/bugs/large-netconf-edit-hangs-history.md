# A large NETCONF edit hung `history`

- **Found by:** Independent test of the connectors.
- **Symptom:** Edits of 40,000 entries with an unknown leaf took over 60 s.
- **Cause:** Each operation was compared with all wide ones, and scanned its request for a refusal.
- **Fix:** Prefixes and subtrees are indexed by key, and the facts of a large request are computed once.
- **Test:** `TestLargeEditIsAnalyzedInLinearTime`.
- **Cost:** None.
