# `history` called a failed `stat` acknowledged

- **Found by:** An independent test of the fixes.
- **Symptom:** A check of an absent file had the same line as one of a file that exists.
- **Cause:** Only accesses passed on their errno, and a check is an input.
- **Fix:** A check passes it on too.
- **Test:** `TestHistoryShowsAFailedStatusCheck`.
- **Cost:** None known.
