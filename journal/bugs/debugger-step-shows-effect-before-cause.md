# The debugger showed an effect before its cause

**Found by** an independent test of the core.

**Symptom.** One script's request made a server write a file, which a second script printed. `step` ran the second to its end before the first had sent anything. `continue` printed the lines in any order, and a breakpoint did not hold a later script whose host's wall clock was behind.

**Cause.** The player knew only gates and a limit on the wall time, which a stepped process ignores. The replay's own time order excludes snapshots, so the player did not use it.

**Fix.** A step finds the next access of each other process that can have an outside effect. It holds the stepped process before any result that the recorded times put after one of them.
The output goes through the replay's sorter, which is flushed at each stop. The player aligns the wall clocks as `why` does.
A step that was held also no longer marks its target as shown, which made `continue` skip a breakpoint there.

**Rejected.** Holding every later event stopped a step at the end of a sleep, which observes nothing, and so hid the edge that the next request waits for.

**Cost.** `step` is held more often, and its first use reads the start of each other live process. A script's output waits until the move ends if an earlier script is held.

**Remaining.** `A and B` stops at two accesses of different times, so it follows only edges.

**Tests.** `TestDebuggerKeepsOrderWithoutEdges` and `TestContinueStopsAtTheAccessThatAHeldStepDidNotReach` in `test/debugger`, and `TestBreakpointHoldsALaterScriptWhoseWallClockIsBehind` in `internal/debug/player`.
