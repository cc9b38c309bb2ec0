# `cp -f` overwrote a running program

An independent test of the client found that the program of a user other than root died with SIGSEGV, where natively `cp` gets `ETXTBSY` and replaces the file.

The kernel denies writes only to the file of a process's executable link, and for such users the shim replaced that link at the first call that is typical of a daemon.
It now does so at the start, except under `/usr` (but not `/usr/local`), where package managers rename. That costs each such start a child with a user namespace.

The link cannot be set where the host forbids user namespaces, as Ubuntu 24.04 does, or under a seccomp filter. There the shim copies each segment to a memory file and maps that instead.
Private dirty pages would not do, since truncation discards them too, and anonymous memory needs an `mprotect` that `MemoryDenyWriteExecute=` forbids.

The copy has a cost. In three alternating rounds without user namespaces, 50 starts of Python took 1.45 to 1.52 s instead of 1.08 to 1.32 s, and 500 of `true` 0.88 to 1.30 s instead of 0.80 to 1.06 s.
One copy for each host, kept by the agent, would remove that cost and was not built.

Tests: `TestUpgradeDoesNotAffectRunningProgram`, `TestProgramWithoutExecutableLinkSurvivesOverwrite`.
