# `setrlimit`, `mlockall` and shared semaphores differed from the kernel and glibc

These came from a reading of the shim. An address space limit was raised by the ring's size only for `prlimit64` with process ID 0, so allocations failed after the other two ways to set it.
`mlockall` allocated the whole ring of 128 MiB, and now adds `MCL_ONFAULT`. The semaphore hooks lacked three of glibc's errors.

Test: the cases of `testdata/limits.c` in `TestShimKeepsNativeSemantics`.
