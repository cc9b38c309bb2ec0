# `why` took a failed read for the absence of a lock holder

- **Found by:** A review of the design.
- **Symptom:** "No holder of that lock was found", with no note.
- **Cause:** Errors were discarded since "the index was built from these processes", but a store may have built it.
- **Fix:** The graph keeps the first error, and `why`, `races` and `history` return it.
- **Test:** `TestFailedReadIsNoMissingHolder` fails each read in turn.
- **Cost:** None known.
