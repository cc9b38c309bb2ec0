# Open: `spool-lost-between-restores`

- **Found by:** an independent test of the fix for `spool-discarded-between-two-restores`.
- **Symptom:** a host returns with a spool while groups are restored one after the other. Afterwards 9 of 12 runs were complete with two groups, and 3 of 12 with three.
- **Cause, from reading:** what the agent sends to a group that is not restored yet goes with that group's disks. With three groups, two that are not restored yet can also have a removed stream's tombstone, so the agent discards the file.
- **Not attempted:** an agent cannot tell that a restore will follow. Keeping each file that was sent or discarded would keep the data of removed runs on the hosts. Stopping all groups before the first restore avoids both causes.
- **Test:** `TestSpoolIsKeptBetweenTheRestoresOfThreeGroups` is expected to fail. It shows the second cause only.
