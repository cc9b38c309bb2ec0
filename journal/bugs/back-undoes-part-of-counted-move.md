# `back` undid one step of `next 5`

- **Found by:** an independent test of the core.
- **Cause:** each repetition added a stop to the history, although only the last was shown.
- **Fix:** a repeated move adds one.
- **Test:** `TestUndoMoveUndoesAllRepetitions`.
