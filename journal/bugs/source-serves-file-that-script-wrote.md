# `--source` served files that the script had written, or had found absent

- **Found by:** an independent test of the core.
- **Symptom:** with an unedited directory, a script did not read back its own state file, saw a marker before it had created it, and was `reproduced`.
- **Cause:** every path that existed locally was served.
- **Fix:** a failed `stat` keeps its recorded result. A file below a served directory comes from the recording once the script has created, truncated or replaced it, except through a descriptor that was already served. A file that `--source` names itself is always served.
- **Regression:** an independent test of the fix showed that an edit was dropped after an append, a failed rename, or a rename and its reverse. Only a successful call that discards the whole content counts now. Opening a partly changed file is an error, unless the local one has its recorded size and time (`TestEditOfFileWhoseContentSurvivesIsNotDropped`).
- **Not covered:** a file that only another script wrote is still served, since it may be deployed code.
- **Test:** `TestUneditedDirectoryReplaysAsRecorded`.
