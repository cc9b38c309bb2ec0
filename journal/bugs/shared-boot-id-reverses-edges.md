# Hosts with one boot ID were assumed to share a clock

**Found by** an independent test of the core.

**Symptom.** A container with its own time namespace and agent got `likely` edges that pointed backward by the offset of its clock.

**Cause.** The kernel's boot ID alone identified a monotonic clock.

**Fix.** The agent appends the host's name to the boot ID. Inodes and PIDs are still matched by the kernel's part.

**Cost.** Recordings of earlier releases keep the fault. Times of two agents on one kernel are now compared with the measured error.

**Test.** `TestHostsOnOneKernelDoNotShareTheirClock` in `internal/capture/agent`.
