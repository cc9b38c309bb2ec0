# `history --key` omitted commands that may write any key

- **Found by:** An independent test of the commands that an on-call engineer uses.
- **Symptom:** A key seemed to vanish by itself after `MOVE`.
- **Cause:** Such a command has no operation, and a refused one only that of its first operand.
- **Fix:** It counts as a write of every key of its peer. Each operand of a refused command selects it.
- **Test:** `TestHistoryListsWritesOfUnknownFootprint`.
- **Cost:** None known.
