# An edited timeout was `reproduced` in a process with threads

**Found by** an independent test of the core.

**Symptom.** `--source` accepted `Event.wait(900)` in place of `Event.wait(0.1)` once the process had started a thread.

**Cause.** An edit changes how threads wait for the interpreter's lock, so none of their futex waits was compared.

**Fix.** The unedited replay publishes the timeout of each futex wait. One of over 10 ms that expired must recur, and the expiry of a shorter one no longer ends a long wait.
A wait that was woken diverges if the edited timeout is shorter than both the recorded one and the time that it may have taken.

**Failed attempt.** The comparison alone missed a timeout that was added to an unlimited wait. The thread stopped at its added clock read until the event was set, and never waited. That read is now answered before another thread runs.

**Regression.** An independent test of the fix showed that an added log line diverged before `Event.wait(deadline - time.time())`: the second clock read got the recorded answer from after the wait.
`rememberNextQuery` now stops at a long wait (`TestAddedClockReadKeepsTheDeadlineOfAWait`). That test also shortened a watchdog's timer, whose wait has no event. `compareUnfinishedWaits` compares those at an exit, a kill and an exec.

**Cost.** Both replays read memory at each futex wait. 120 replays with unchanged, added or removed output, of threaded Python, Ruby, Node and Perl scripts, were `reproduced` before and after.

**Not covered.** A timeout that is shortened to at most 10 ms, of a wait that was woken and whose lock the edit has moved in memory. It looks like a wait for the interpreter's lock.

**Test.** `TestEditedTimeoutOfProcessWithThreadsDiverges`.
