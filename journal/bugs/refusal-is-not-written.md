# Two kinds of refusal left no gap

**Found by** review of the documented limits.

**How it showed.** A script ran unrecorded without a trace under `ulimit -f 0` while the agent was down, and under a low memory limit if the agent had other directories than the defaults.

**Cause.** The first cannot write a file, and the second cannot read the configuration.

**Fix.** A refusal that exceeds the limit is the target of a symbolic link. The agent also creates and scans the default directories.

**Cost.** Every user can read such a link until it is saved. It has no command line, except the start of one if `record` could not parse its arguments. Agents of earlier releases discard it.

**Test.** `TestRefusalUnderAFileSizeLimitOfZeroNeedsNoAgent` and `TestEarlyRefusalWithOtherPaths`.
