# Uninitialized bytes held an address of a hook

**Found by** an independent test of the core.

**Symptom.** A recording without a gap diverged if the program sent a struct with uninitialized bytes after a call of `getenv`. Five of seven commands under `fakeroot` did.

**Cause.** Hooks run on the script's stack and left return addresses and pointers to strings there, and in the registers that lazy binding saves. The shim is at another address at replay.

**Fix.** Each hook that makes a call ends with `leave_hook`, which zeroes the addresses of the shim in the 768 bytes below the stack pointer and in the argument registers. All seven commands reproduce.

**Failed attempt.** Changing the hooks' return types changed the size of some frames. That would move the frames of libssl in earlier recordings, so the sizes are as they were, and no feature bit is needed.

**Cost.** 96 comparisons for each call of such a hook. `malloc`, `memcpy` and the mutex functions have none.

**Not covered.** Earlier recordings still hold the addresses. A preemption at a step, and a signal inside a hook, can leave one.

**Test.** `TestHookLeavesNoShimAddressOnTheStack`.
