# The quota test of a quarantine read the status of a joining store

- **Found by:** a full CI run beside another load, in `TestQuarantineCountsTowardTheQuota`.
- **Symptom:** after `DeleteQuarantine` the status had no quarantine and no stored bytes, but was joining and not writable.
- **Cause:** the test. All data of the restored store is in its quarantine, and an empty store rightly takes no data until it has reached a peer. The test waited only for the quarantine. Its first check, that the store is not writable, could pass for the same wrong reason.
- **Fix:** the test waits until the stores are caught up, and requires that the unwritable store is not joining.
- **Cost:** none.
