# A recorded script could execute what its own policy denied

- **Found by:** a review of the hardening that recording weakens.
- **How it showed:** after `landlock_restrict_self` without the right to execute, or under a seccomp filter that forbids `execve`, the exec succeeded when recorded. Under a filter that kills only at `execveat`, a permitted `execve` killed the script.
- **Cause:** the shim opens the program for reading, and executes itself with `execveat`. The kernel never saw the script's own call.
- **Fix:** the shim first calls `execve` on each file with an invalid `argv`. Since Linux 6.8 the kernel opens the file for execution before it reads that. After `EACCES`, `EPERM` or `ENOSYS` the script's own call is made, and fails.
  The shim's `execveat` is now an optional call, so a filter that forbids it makes the program run unrecorded, with a gap.
- **Option that lost:** `AT_EXECVE_CHECK` needs Linux 6.14.
- **Regression:** an independent test found that a filter which traps `execve` made the call restart forever, for the `SIGSYS` of the probe. A trapped probe is now the result of the call.
- **Cost:** one more system call for each exec. 1,000 execs took 1.26 to 1.70 s, and 1.28 to 1.62 s before, in three runs each on a busy machine.
- **Not covered:** transitions of AppArmor and SELinux still do not happen. The test machine has neither.
- **Found later:** the ELF interpreter was not probed, nor was an `execveat` under a filter; the probe now uses the script's own call. Before Linux 6.8 an exec after `landlock_restrict_self` is native, with a gap. That path was tested by denying `CapabilityExecCheck`, not on such a kernel.
- **Tests:** the cases `landlock_denies_exec`, `filter_traps_exec` and `filter_fails_exec` of `TestShimKeepsNativeSemantics`, and `TestExecveSucceedsUnderFilterThatKillsAtExecveat`.
