# A step back replayed many scripts from their starts

**Found by** timing line steps among 25 scripts of the mixed run: one step of 200 took 23 s.

**Cause.** To find a consistent cut, a closed gate of an Exit lowered its process to that access. A thread of a server had entered its `recv` near the start, and its other threads had since served every script, so all of those were lowered too.

**Fix.** The gate's position is the last Entry before its Exit, which `Gate.LaterEntryCount` gives.

**Test.** `TestFindConsistentCutKeepsWhatOtherThreadsDidDuringAWait` in `debug/player`.
