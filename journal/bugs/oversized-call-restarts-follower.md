# One oversized call made a follower start again at every window

- **Found by:** The log of a follower whose run had a `getrandom` of 9 MB.
- **Symptom:** "derived file is built again" for each window and each request, from the start of the run.
- **Cause:** The agent replaces such an event by an `unsupported_call` gap. The check of a later recording skipped gaps of that kind as implied, so the one that had been read seemed to be gone.
- **Fix:** It first matches the gaps that have been read.
- **Test:** `TestReturnedGapMustBeInTheNextRecording`.
