# The time at which the agent noticed an end was stored as the time of that end

- **Found by:** an intermittent failure of `TestDescendantInsideAGapDoesNotPreventAReplay/ended`, and a review of its cause.
- **How it showed:** `replay --from` halted at a process that had ended before the checkpoint. After a pause of the agent, `why` called a script that was killed first a "later failure".
- **Cause:** a process that is killed, or that ends in an overflow, records no end. The agent added one after it had read all remaining events, with the time of that moment and no mark.
- **Fix:** such an end has the time at which the exit was noticed, and the last time at which the process was seen alive. `why` says that the order is unknown if another failure lies between the two, and prints an interval of over a second.
  Sorting by the earlier bound was rejected: a script that a supervisor kills just after another's failure would then be explained instead of that failure.
- **Not changed:** recordings of earlier releases have no mark. `ps` and the durations of waits still use the later bound.
- **Cost:** one argument in such an event, which earlier releases ignore.
- **Tests:** `TestSyntheticEndHasTheTimeAtWhichTheExitWasNoticed`, `TestSlowAgentDoesNotPostponeAnEndInsideAGap`, `TestKillWhileTheAgentIsPausedIsNotCalledLater`.
