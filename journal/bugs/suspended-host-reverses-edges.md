# Requests after a suspension were ordered before earlier ones

**Found by** an independent test of the core.

**Symptom.** After a host was suspended for 6 s, its next request had a `likely` edge to one that another host had made meanwhile.

**Cause.** `CLOCK_MONOTONIC` stops, and the conversion took the bound of the nearer sample.

**Fix.** The [wider bound](slewed-clock-reverses-edges.md) alone failed, since the script ended before the next probe. The agent now also notices a suspension by `CLOCK_BOOTTIME`, and saves corrected samples with the next events.

**Cost.** One system call for each segment. A virtual machine whose clocks all stop is noticed only by the next probe, within a second.

**Test.** `TestSamplesAreCorrectedAfterASuspension`, `TestBoundsCoverASlewedOrStoppedClock`.
