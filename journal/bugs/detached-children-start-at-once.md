# Replay forked at once the children of a parent that never waits

- **Found by:** An independent test at scale, as a lead.
- **Cause:** A replay skips the sleeps between the forks, and nothing else held the parent.
- **Fix:** A fork waits while 64 processes of its script are alive. The limit rises by half whenever nothing else can advance.
- **Test:** `TestForksWaitWhileEarlierChildrenCanAdvance`.
