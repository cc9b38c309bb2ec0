# An expiry went on although holds were not saved

- **Found by:** A review of the design.
- **Symptom:** If two stores timed out, the selected neighbors of a failure were never saved, and a later ranking could drop them.
- **Cause:** Any failed probe counted as "full", for which an expiry must go on. An unconfirmed hold counted as saved.
- **Fix:** Only stores that answer that they are full permit it.
- **Test:** `TestNoRankedRunExpiresWhileHoldsCannotBeSaved`.
- **Cost:** None.
