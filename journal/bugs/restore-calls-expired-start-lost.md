# A restore of two groups gave an intact run a `data_loss` gap

- **Found by:** An independent test of the operator's tools.
- **Symptom:** That happened if the backup followed the expiry of a repetition within a pass or two.
- **Cause:** The witness of the expired stream was still in the backup, and was restored without the tombstone that explains it.
- **Fix:** A witness or a link is omitted if the backups know its stream as removed.
- **Cost:** None.
- **Test:** `TestRestoreOmitsTheWitnessOfAStreamThatHadExpired`.
