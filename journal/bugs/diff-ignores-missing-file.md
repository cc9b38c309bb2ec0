# `diff` called a missing file and an empty result the same outcome

- **Found by:** An independent test of the commands that an on-call engineer uses.
- **Symptom:** "The same order and outcomes", although an open had failed, or a range had no row (diff-ignores-empty-select).
- **Cause:** Only the absence of a single key at a peer was compared.
- **Fix:** The absence and the errno of a file, and an empty result, are compared too.
- **Test:** `TestDiffComparesEveryOutcome`.
- **Cost:** None known.
