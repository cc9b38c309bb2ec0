# `why` confirmed an expired lock whose holder had ended

- **Found by:** An independent test of the reports.
- **Symptom:** A job left its lock to expire, and the next one failed on a value that it had written. The cause was "expired lock (confirmed)".
- **Cause:** A hold without a release lasted for ever, and a finding that was renamed after a lock kept its label.
- **Fix:** A hold ends with its script. A single dependency that is renamed is at best `consistent`. A cycle keeps its label, since its trial tests the serial order that the lock was to enforce.
- **Cost:** None.
- **Test:** `TestOnlyTheTestedEventIsConfirmed`.
