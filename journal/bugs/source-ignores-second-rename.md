# `--source` ignored the edit of a file that was renamed twice

- **Found by:** an independent test of [an earlier fix](source-ignores-rename-by-another-script.md).
- **Symptom:** one script moved an edited file out of the served directory, and another renamed it again. The replay ran the original code and said `reproduced`.
- **Cause:** only the last path was looked up, in the names of one script, and the second script dropped its rename as unrelated.
- **Fix:** a script also keeps the rename of a file that others have moved out, and the lookup follows the names of all scripts of the host back to a served directory.
  A rename is now applied at its Entry, since the reader's gate waits for no more. Before, the reader could pass first.
- **Limit:** a rename whose Exit is in the next block of events is still applied at that Exit.
- **Second fix:** the scripts that are not replayed are read first, so their rename was dropped if a replayed script made the one before. They now keep every rename of a file that they did not write.
- **Tests:** `TestEditOfFileThatSeveralScriptsRenamedIsRefused` and `TestSecondRenameByAnUnselectedScriptIsNotIgnored`.
