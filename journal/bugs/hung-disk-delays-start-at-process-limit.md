# Open: a hung disk delays a start at the process limit

**Found by** a review of the bound on a script's start.

**Symptom.** At the limit of `ulimit -u` and without an agent, a script does not start while the disk hangs.

**Cause.** No process can be started to write the refusal in the background.

**Attempts.** None was attempted.

**Test.** `TestHungDiskWithoutAgentDoesNotDelayCommandAtTheProcessLimit`, expected to fail.
