# `--from failure` omitted output before the failure

- **Found by:** A study of the index, in a burst with a coarse plan.
- **Symptom:** The replay exited with 0 after 31 of 35 lines, and two of the missing ones preceded the failure.
- **Cause:** Each script is held a second after the last failure. A gate of a coarse plan, or of a host with a wrong clock, can wait for an access beyond that. The replay went on only if a failed script was among the waiting ones.
- **Fix:** It moves the end by 1, 2, 4, … s while any process waits before the failure. That also replaces running the whole rest of the recording for a failed script that waits. Exact plans after a cut were rejected: they read the whole order log, and leave the case of the clock.
- **Cost:** Such a replay shows more of what follows the failure.
- **Test:** `TestOutputBeforeAFailureIsShownBehindALateGate`. The burst was not repeated.
