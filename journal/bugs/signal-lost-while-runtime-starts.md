# A signal was lost, or ended record, while it started

- **Found by:** a review of the launcher.
- **Symptom:** a script survived a `SIGALRM`, `SIGUSR1` or `SIGPROF` that natively kills it. A `SIGTERM` or `SIGQUIT` that it inherited as ignored or blocked ended `record` in its first millisecond.
- **Cause:** the Go runtime installs its handlers, and unblocks some signals, before any package can restore them.
- **Fix:** the entry point clears the flags of those signals in the runtime's table, so the runtime never touches them. The linker forbids a reference to that table, so the build writes its address into the binary and checks its size.
- **Earlier attempt:** blocking the signals until their actions were restored missed those that the runtime unblocks.
- **Cost:** a dependency on the layout of that table. `record` makes about 45 fewer system calls.
- **Tests:** `TestIgnoredOrBlockedSignalDoesNotEndRecord`, `TestSignalWhileRuntimeStartsIsNotLost` and `TestSignalDuringAdmissionHasItsInheritedAction`.
