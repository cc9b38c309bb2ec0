# Open: io_setup and io_uring fail only when recorded

It is a documented limit. The calls fail with `ENOSYS`, as on a kernel without them, so a program without a fallback fails.

No fix was built. Passing the calls to the kernel with a gap would stop every program that probes for them and falls back from replaying. Recording them needs the reads and writes that the kernel performs later,
through rings that the program polls without a call, and inference would have to learn them too.

Test: the case `asynchronous_io_is_refused` of `TestKnownDifferencesFromNativeSemantics`, which is expected to fail.
