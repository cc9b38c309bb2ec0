# A seccomp filter killed `record` at the calls with which it examined that filter

- **Found by:** starting `record` under a filter against each system call.
- **How it showed:** the script never started if the filter killed at `prctl`, `wait4`, `mremap` or `clone`.
- **Cause:** `prctl` told whether there is a filter, `clone` and `wait4` ran the probe, and `mremap` loaded the binary.
- **Fix:** `/proc/self/status` tells of the filter, the probe reports through shared memory, and `mmap` loads the binary. The first probes are of `prctl` and `wait4`.
- **Open:** no process can try `clone` without making it, and reading a filter takes a privileged tracer: `filter-against-clone-kills-record`.
- **Test:** `TestFilterAgainstCallsOfTheProbeKillsNoProcess`.
