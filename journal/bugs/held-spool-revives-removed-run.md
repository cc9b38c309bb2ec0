# A held spool file revived a removed run

- **Found by:** an independent test of the fix for `spool-discarded-between-two-restores`, of which it was a regression.
- **Symptom:** an agent holds back the files of removed runs, since only one of two groups has their tombstones. That group loses its disks, and the agent restarts. It sends the files without an operator's decision, and 5 of 8 removed runs are listed again.
- **Cause:** each start decided anew. A recent file whose stream had neither data nor a tombstone counted as the only copy of a lost run, even if it was held.
- **Fix:** a held file is sent only if its stream is present, or an operator has released it.
- **Cost:** if a run's group is restored from a backup that lacks its stream, the held file awaits the operator.
- **Test:** `TestHeldSpoolOfAnAbsentStreamStaysHeld`.
