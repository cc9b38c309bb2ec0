# A cancellation inside `SSL_read` skipped the thread's destructors

- **Found by:** an independent test of the core.
- **Symptom:** a `std::lock_guard` stayed locked after `pthread_cancel`. An exception from a callback of a hooked function aborted the program.
- **Cause:** the hook leaves a frame on the script's stack, for which the unwinder found no table.
- **Fix:** the shim has unwind tables, and a hook of `_dl_find_object` returns them.
- **Cost:** 18 kB in the shim, and `FeatureUnwindTables`.
- **Not covered:** unwinders that use only `dl_iterate_phdr`, as before glibc 2.35 and GCC 12. Adding the shim to that list would show it to every program.
- **Test:** `TestHookIsUnwound`.
