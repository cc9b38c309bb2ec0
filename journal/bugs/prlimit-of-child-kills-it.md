# A limit on the address space of a child killed it

- **Found by:** an independent test of recording's effects.
- **Symptom:** after `prlimit --pid CHILD --as=100000000`, the child's next program died of `SIGSEGV`.
- **Cause:** the shim added the size of the ring only to the caller's own limit, so the next shim could not map the ring.
- **Fix:** it adds that for any process that has an open chunk in the ring. At first that included unrecorded programs, whose limit was then 129 MiB too high, so the chunk now has a flag for those.
- **Not covered:** a limit that a process outside of the script sets.
- **Test:** `TestAddressSpaceLimitOfAChildExcludesTheShim`.
