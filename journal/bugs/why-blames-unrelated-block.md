# `why` blamed a harmless block for a missing column

- **Found by:** an independent test of a fix of `why`.
- **Symptom:** a `DO` block with the word `drop` and the column's name displaced the real migration, as `consistent`.
- **Cause:** two words anywhere in a block outranked a real change of the statement's table.
- **Fix:** the block must also name that table, and is then only a possible cause.
- **Test:** `TestIndirectWriteExplainsARejection`.
