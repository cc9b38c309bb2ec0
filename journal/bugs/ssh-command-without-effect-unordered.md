# `disable ports 3` and `! test -e lock` over SSH had no operation

- **Found by:** Independent test of the connectors.
- **Symptom:** Replay showed their results before their causes.
- **Cause:** The first was taken for the IOS command `disable`, and the second for a comment.
- **Fix:** Such a word with operands, and a single command that starts with `!`, are unknown commands.
- **Test:** `TestSilentCommandWithOperandsIsUnknown`.
- **Cost:** None.
