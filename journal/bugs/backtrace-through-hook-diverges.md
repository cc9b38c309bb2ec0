# Open: `backtrace-through-hook-diverges`

**Found by** an independent test of the fixes of the client.

**Symptom.** A program diverges if it prints a backtrace that passes through a hooked function, such as `getenv`.

**Cause.** The frame has a return address in the shim, which is at another address at replay.

**Fix.** Not attempted.

**Test.** `TestKnownIssues/backtrace-through-hook-diverges` in `test/reproducers` is expected to fail.
