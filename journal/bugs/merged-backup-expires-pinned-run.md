# Merging a later backup deleted a pinned run

- **Found by:** Independent test of the operator's tools.
- **Symptom:** A run was restored from Monday's backup and pinned. One store then got Friday's backup, in which it had expired, and all three deleted it.
- **Cause:** A signed tombstone spreads from any one store.
- **Fix:** One that overrides a pin, a mark or a combination needs both peers, like an unsigned one. The maintenance of the store that has it copies the run to the next generation, as for a canceled expiry, after which the tombstone is harmless.
- **Test:** `TestPinnedRunOutlastsTheMergeOfABackupThatHasRemovedIt`.
- **Cost:** One local request at each look at a pinned run. [A later fix](two-merged-backups-expire-pinned-run.md) covers two such stores and the other reasons to keep a run.
