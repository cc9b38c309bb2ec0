# `backtrace` crashed the threads of a traced process

**Found by** an independent test of the fix of [`backtrace-through-hook-diverges`](backtrace-through-hook-diverges.md), before any release had it.

**Symptom.** A recorded process died of `SIGSEGV` if several threads called `backtrace` after `PTRACE_TRACEME` without an exec.

**Cause.** The hook unmapped its buffer with a pseudo-call. After `stop_recording`, new threads share one frame and one shim stack, which a pseudo-call uses.

**Fix.** The hook calls libc's `munmap`.

**Not covered.** The hooks of other functions, such as `RAND_bytes`, still issue pseudo-calls in such a process. That was not tested.

**Test.** `TestHookDoesNotCrashTheProgram`.
