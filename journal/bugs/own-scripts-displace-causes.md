# The scripts of a failed run displaced its causes

- **Found by:** Independent review of the code.
- **Symptom:** With over 64 related scripts in the failed run, a writer in another run got no hold.
- **Cause:** `why` left the run's own scripts out before the limit of 64, and the stores after it.
- **Fix:** Both leave them out first. The stores then add up to 64 of them, for a name that cron reuses.
- **Test:** `TestScriptsOfTheFailedRunDisplaceNoWriter`.
