# A rolled-out service that /etc/fstab requires closed an ordering cycle

- **Found by:** An independent test of the fixes of `rollout` and `check`.
- **Symptom:** With a marked service that has `DefaultDependencies=no` and a line of /etc/fstab that requires it, `systemd --test` dropped `local-fs.target`.
- **Cause:** A generator does not see the units that other generators write, so the search for cycles missed the edge.
- **Fix:** A service without default dependencies gets no order. One with them follows `sysinit.target`, so no local mount can wait for it.
- **Cost:** Such a service is not recorded if it starts before the agent.
- **Test:** `TestServiceThatAGeneratedMountMayRequireDoesNotWaitForTheAgent`.
