# Open: `default-variable-leaves-shim-address`

**Found by** a developer, in the fix of [`hook-reads-below-small-stack`](hook-reads-below-small-stack.md).

**Symptom.** A program diverges if it writes uninitialized stack bytes after `getenv` of a variable to which the shim gives a default, or of a name that starts with `OPENBLAS_`.

**Cause.** `get_variable` leaves a return address and a pointer to a string of the shim on the stack. The default value is also a string of the shim, which is at another address at replay.

**Failed attempts.** A search of the unused stack crashed programs with small stacks. Zeroing only the return address leaves the pointer that libc's `getenv` saves. A complete fix also needs the default values at one address on both sides.

**Test.** `TestKnownIssues/default-variable-leaves-shim-address` in `test/reproducers` is expected to fail.
