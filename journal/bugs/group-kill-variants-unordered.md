# A group that the parent assigned was not known

- **Found by:** an independent check of an earlier fix.
- **How it showed:** the wait for a child replayed before the kill of its group, if only the parent had called `setpgid`.
- **Cause:** `setpgid` counted only for the caller itself.
- **Fix:** it sets the group of the child, unless that has set its own.
- **Test:** `TestGroupThatTheParentAssignedIsKilledAndChecked` in `analysis/causal`.
