# Uninitialized bytes held an address of a hook

**Found by** an independent test of the core.

**Symptom.** A recording without a gap diverged if the program sent a struct with uninitialized bytes after a call of `getenv`. Five of seven commands under `fakeroot` did.

**Cause.** Hooks run on the script's stack and left return addresses and pointers to strings there, and in the registers that lazy binding saves. The shim is at another address at replay.

**Fix.** With `FeatureHiddenFrames`, a hook zeroes the return address of its last call and the argument registers. The hook of `getenv` makes only a tail call, unless the variable has a default. All seven commands reproduce.

**Failed attempts.** A scan of the 768 bytes below the stack pointer [crashed programs](hook-reads-below-small-stack.md) and [changed earlier replays](earlier-recording-diverges-after-getenv.md). Zeroing the return address is not enough for `getenv`, since libc saves a register that points to a string of the shim.

**Cost.** One test of a feature bit for each call of such a hook. `malloc`, `memcpy` and the mutex functions have none.

**Not covered.** Earlier recordings still hold the addresses. A preemption at a step, a signal inside a hook, and a [variable with a default](default-variable-leaves-shim-address.md) can leave one.

**Test.** `TestHookLeavesNoShimAddressOnTheStack`.
