# Open: `sandbox-has-no-resource-limits`

**Found by** a review of the documented limits.

**Symptom.** Nothing keeps an edited or untrusted script from using all of the machine's memory or processes in a replay.

**Cause.** The sandbox inherits the resource limits and the control group of its caller.

**Fix.** Not attempted. `RLIMIT_AS` applies to each process and counts reserved addresses, and `RLIMIT_NPROC` does not apply to root. A control group needs a delegation that many users lack.

**Test.** `TestSandboxLimitsMemoryAndProcesses` is expected to fail. It reads the limits, and exhausts nothing.
