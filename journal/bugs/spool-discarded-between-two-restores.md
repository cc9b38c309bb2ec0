# An agent discarded its spool between the restores of two groups

- **Found by:** an independent test of the operator's tools.
- **Symptom:** a host is off with the ends of 16 runs in its spool. The runs are removed, and two groups are restored one after the other from a backup that has them. The host returns in between, and discards 7 files. Their runs come back without an end. Without the removal, it discards none.
- **Cause:** the group that was not restored yet had the stream's tombstone, and one tombstone decided.
- **Fix:** with several groups, a file is discarded only if two have the tombstone. A removal normally reaches two, those of the stream and of its witness. Otherwise the agent holds the file back until an operator decides, or its next start finds the stream.
- **Cost:** a second probe for each removed origin. The file of a removed run without a witness, such as one from before `add-group`, awaits the operator. So can one that is checked in the middle of `rm`.
- **Limit:** with three or more groups, two that are not restored yet can have the tombstone, which needed [another fix](spool-discarded-between-three-restores.md). What an agent sends to a group goes with that group's disks if it is then emptied for a restore.
- **Test:** `TestSpoolIsHeldBetweenTheRestoresOfTwoGroups`.
