# A crash handler that tests its memory overwrote the shim

- **Found by:** an independent test of the core.
- **How it showed:** a recorded `redis-server` that got `SIGABRT` died of `SIGSEGV` inside its crash report, and the recording, which had no gap, diverged.
- **Cause:** the report tests each anonymous mapping that `/proc/self/maps` lists as `rw`. Those included the shim's variables, thread stacks, scratch memory and copies of mapped files. A replay has none of them.
- **Fix:** the shim maps them with `PROT_WRITE` alone. An x86 processor still reads them, but the listing says `-w-p`, and the kernel no longer merges them with the script's mappings.
  The fork for a checkpoint makes them readable, since `proc_mem.force_override` can keep `/proc/PID/mem` from reading them.
- **Rejected:** `PR_SET_VMA_ANON_NAME` failed with `EINVAL`, as it needs a kernel option. A private mapping of `/dev/zero` would keep that mount busy. Filtering the listing would change a file that `pthread_getattr_np` reads in many programs.
- **Test:** the case `test_of_all_anonymous_memory` of `TestShimKeepsNativeSemantics`.
- **Cost:** one `mprotect` for each exec.
- **Not covered:** the listing still has the ring and the shim's code, so a program that reads every readable mapping diverges.
