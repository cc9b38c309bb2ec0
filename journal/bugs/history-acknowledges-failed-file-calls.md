# `history` acknowledged or omitted failed calls on files

- **Found by:** An independent test of the commands that an on-call engineer uses.
- **Symptom:** An `O_EXCL` that lost its race was "acknowledged". An open that failed with `EACCES` was absent (history-omits-denied-file-write).
- **Cause:** The listing showed the model of inference, in which a failed call is a read, or only orders scripts.
- **Fix:** A request keeps its errno. `history`, `diff` and the steps of `why` show it. Calls that fail with `EROFS`, `ENOSPC`, `EDQUOT` or `EBUSY` are requests too.
- **Test:** `TestHistoryShowsFailedFileCalls`.
- **Cost:** Those further calls have edges.
