# A field named `time` made a live replay undecided

- **Found by:** an independent test of the fix for [aliases](live-lua-alias-hides-choice.md).
- **Symptom:** a deterministic script was `undecided` if it had the word "atomically" and the argument `time`, or an alias and `job['time']`.
- **Cause:** `call` within any word counted as an alias, and the index of a table as the name of a command.
- **Fix:** only the words `call` and `pcall` count, and an index does not.
- **Limit:** those words, and `redis` and `server`, still count in a comment.
- **Test:** `TestIndirectChoiceOrOrderLeavesTheStateUndecided`.
