# Open: after three new disks, a failure keeps unrelated runs

**Found by** an independent test of the core.

**Cause.** All copies are then young, so each run looks like that of a host with a slow clock which ended beside the failure. Nothing is lost, and at most 64 more runs stay for each failure.

**Rejected fixes.** Ignoring the age of a copy loses the true neighbors on hosts with wrong clocks. Copying ages between stores lets one wrong clock expire runs. The segments' clock samples have only the stores' monotonic clocks. None was implemented.

**Test.** `TestThreeNewDisksKeepNoUnrelatedRun` is expected to fail.
