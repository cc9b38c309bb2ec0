# Open: `spool-lost-between-restores`

- **Found by:** an independent test of the fix for `spool-discarded-between-two-restores`.
- **Symptom:** a host returns with a spool while groups are restored one after the other. With three groups, 15 of 18 runs are complete afterwards.
- **Cause:** what the agent sends to a group that is not restored yet goes with that group's disks, like all else that the group has saved since the backup.
- **Fixed in part:** the agent also [discarded files](spool-discarded-between-three-restores.md) of removed runs. It still can after an expiry, or an `rm` of release 0.3.0 or earlier.
- **Why the rest stays:** unless the run was removed, the stores answer the agent exactly as if no other restore will follow, and two of them confirm the data. Keeping each file that was sent would keep the data of removed runs on the hosts. Stopping all groups before the first restore avoids the loss.
- **Test:** `TestSpoolThatIsSentBetweenTwoRestoresOutlastsTheSecond` is expected to fail.
- **Cost of the marker:** a group that is added after `rm` lacks it, so a returning host holds that run's spool until `cluster spool discard`. An independent test found this. A new group cannot be told from a restored one, and the data is kept.
