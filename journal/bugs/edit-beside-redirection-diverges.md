# A changed `echo` diverged beside a recorded `echo >&2`

- **Found by:** comparing 14 edits of a shell script in two releases, to check another fix.
- **Symptom:** `--source` diverged if an edit changed or removed such a line, or the `echo` before it.
- **Cause:** the recorded redirection was skipped as output, but its closes were required. An override of descriptor 1 also outlived its restoration.
- **Fix:** the close of a skipped duplicate is skipped too, and so is dash's close of descriptor 1 if a `dup2` reopens it at once.
- **Not covered:** dash still diverges if those two calls are in different blocks of events.
- **Test:** `TestEditedOutputBesideRecordedRedirection`, which also removes an `exec >&-`.
