# Later runs displaced the neighbor of a marked name

**Found by** independent test of the administrator's commands.

**How it showed.** The run that had raced with a marked cron name expired once 64 later runs had used the same file.

**Cause.** A mark stood for the whole lifetime of the name, whose end moves with each start. So did the failure of a script with the date in its name.

**Fix.** Each mark ends with the starts that it covers (their streams were too few after a restart of the agent), and dated scripts have their own failure times.

**Cost.** `ls` scans the segment headers of marked reused names since their last checkpoint.

**Test.** `TestLaterRunsDoNotDisplaceTheNeighborOfAReusedName`.
