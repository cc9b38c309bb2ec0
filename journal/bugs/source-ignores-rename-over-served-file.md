# `--source` served a file that another script had replaced

- **Found by:** an independent test of [an earlier fix](source-ignores-rename-by-another-script.md).
- **Symptom:** one script renamed `next.sh` to `current.sh`, and another ran it. With a local copy from before the run, the replay ran the replaced `current.sh` and said `reproduced`.
- **Cause:** the renames of other scripts were looked up only for a path that is not served.
- **Fix:** they are looked up for a served one too. If the two local files differ, and that of the opened path lacks the recorded size and time, the replay ends with an error. A rename that was recorded after the open does not count.
- **Cost:** the error is needless if the local directory has both names and the user has edited the target.
- **Test:** `TestEditOfFileThatSeveralScriptsRenamedIsRefused`.
