# The raised address space limit reached the command of sudo

- **Found by:** an independent test of the core.
- **How it showed:** after `ulimit -v 100000`, the command of `sudo` had a limit of 232100.
- **Cause:** the shim raises `RLIMIT_AS` by the size of its ring, and left it so at every exec of an unrecorded program. A linked command then took the raised value for its own.
- **Fix:** such an exec gets the script's soft limit, which is raised again if it fails. A nested script that may not raise the inherited hard limit again raises only the soft one.
- **Test:** `TestCommandOfSudoGetsTheAddressSpaceLimit`.
- **Cost:** one `prlimit64` for each such exec, and two under a limit.
- **Not covered:** the hard limit stays raised. Lowering it cannot be undone without `CAP_SYS_RESOURCE`, so a failed exec would leave the script without room for the ring. Under a seccomp filter, which may forbid the call, the soft limit also stays.
