# A signal was lost while record started

A review of the launcher found it. For about a millisecond the Go runtime's handler discards `SIGALRM`, `SIGUSR1` and similar signals, so a script survived a signal that natively kills it.

The entry point now blocks those signals until their inherited actions are back. The runtime unblocks `SIGTERM` and `SIGQUIT` itself, so in that millisecond they still end a script that has inherited them as ignored or blocked.

Test: `TestSignalWhileRuntimeStartsIsNotLost`.

`TestIgnoredOrBlockedSignalDoesNotEndRecord` shows what remains: `ignored-signal-ends-starting-record`. An attempt to clear the flags of those signals in the runtime's table failed, because the linker forbids a reference to it.
