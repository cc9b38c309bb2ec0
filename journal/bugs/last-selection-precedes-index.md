# The other side of a failure expired

- **Found by:** The cron fleet with `--faults outages --retention 20`, while the stores' child processes were killed and then paused.
- **Cause:** Both selections of the causal set ran before the other start was indexed. A selection was repeated only if a store was two minutes behind, so this needed a retention of under about four minutes.
- **Fix:** The `settled` selection is repeated, and stops expiry, while a store lacks a run that precedes the failure. After two minutes the earlier rule applies, so an unreadable run does not fill the disks.
- **Test:** `TestLastSelectionIsRepeatedWhileAnEarlierRunIsUnindexed`.
