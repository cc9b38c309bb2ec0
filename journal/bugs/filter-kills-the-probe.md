# A seccomp filter killed or hung `record` at the calls with which it examined that filter

- **Found by:** starting `record` under a filter against each system call, and an independent test of the client.
- **How it showed:** the script never started if the filter killed at `prctl`, `wait4`, `mremap` or `clone`, or denied `exit`. Under sudo's `log_subcmds`, `sudo reprise record` hung.
- **Cause:** `prctl` told whether there is a filter, `clone` and `wait4` ran the probe, `mremap` loaded the binary, and `exit` ended the trial threads. sudo's tracer deadlocks at the exec of a process with threads.
- **Fix:** `/proc/self/status` tells of the filter and the tracer, the probe reports through shared memory, and `mmap` loads the binary. The first probes are of `prctl` and `wait4`.
  Under sudo's tracer the script is refused before the runtime has threads.
- **Open:** no process can try `clone` without making it, and reading a filter takes a privileged tracer: `filter-against-clone-kills-record`.
- **Test:** `TestFilterAgainstCallsOfTheProbeKillsNoProcess`, and the case `traced-record` of `TestSudoInsideScriptReplays`.
- **Cost:** each start reads `/proc/self/status`, and under a filter forks twice more.
