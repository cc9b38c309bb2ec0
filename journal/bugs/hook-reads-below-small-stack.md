# A hook read below a small stack

**Found by** an independent test of the fix of [`stack-residue-of-hook-diverges`](stack-residue-of-hook-diverges.md), before any release had it.

**Symptom.** A recorded program died of `SIGSEGV` if it called `getenv` less than 768 bytes above a guard page.

**Cause.** Hooks searched 768 bytes below the stack pointer for addresses of the shim, whether or not they had used them.

**Fix.** The search is gone. A hook zeroes only the word that its own `call` instruction wrote.

**Rejected.** A search that ends at a fault could still zero a live return address on an adjacent coroutine stack.

**Test.** `TestHookDoesNotCrashTheProgram`.
