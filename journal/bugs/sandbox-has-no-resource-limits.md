# The sandbox had no resource limits

**Found by** a review of the documented limits.

**Symptom.** Nothing kept an edited or untrusted script from using all of the machine's memory or processes in a replay.

**Cause.** The sandbox inherited the resource limits and the control group of its caller.

**Fix.** A monitor kills the sandbox at seven eighths of the machine's memory or three quarters of its process IDs. It measures the sandbox only while the whole machine exceeds a limit.
Replayed processes also have the highest `oom_score_adj`, and an `RLIMIT_NPROC` just above the limit.

**Rejected.** `RLIMIT_AS` applies to each process and counts reserved addresses. A control group needs a delegation that many users lack.

**Cost.** A replay that needs more now fails.

**Not covered.** The monitor polls, so a replay by root, which `RLIMIT_NPROC` exempts, can briefly exceed the limit on processes. Swap does not count.

**Test.** `TestSandboxLimitsMemoryAndProcesses`, with small limits, and `TestKernelKillsTheSandboxFirstAndLimitsItsProcesses`. No test exhausts a machine.
