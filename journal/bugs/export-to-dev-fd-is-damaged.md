# `export -o /dev/fd/1` into a pipe wrote a file that could not be imported

- **Found by:** an independent test of the operator's tools.
- **Symptom:** the line `Exported recording ...` followed the end of the file.
- **Cause:** only the names `-` and `/dev/stdout` counted as standard output.
- **Fix:** so does any name of the same pipe or socket.
- **Test:** `TestExportToAnotherNameOfStandardOutputHasNoSummary`.
