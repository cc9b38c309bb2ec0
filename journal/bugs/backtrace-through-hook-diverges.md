# A backtrace through a hook diverged

**Found by** an independent test of the fixes of the client.

**Symptom.** A program diverged if it printed a backtrace that passed through a hooked function, such as `getenv`.

**Cause.** The frame has a return address in the shim, which is at another address at replay.

**Fix.** A hook of libc's `backtrace` omits those frames, which the program would not have without recording either.

**Rejected.** One address for the hooks on both sides would also need identical code in the recording and the replaying release.

**Cost.** `FeatureHiddenFrames`. Each backtrace maps a buffer, so that the caller still gets as many frames as it asks for.

**Not covered.** A program that calls an unwinder itself, as with `_Unwind_Backtrace`, and prints the addresses. `TestUnwinderSeesNoShimAddress` is expected to fail.

**Test.** `TestBacktraceOmitsTheFramesOfHooks`.
