# `cp -f` overwrote a running program

An independent test of the client found that the program of a user other than root died with SIGSEGV, where natively `cp` gets `ETXTBSY` and replaces the file.

The kernel denies writes only to the file of a process's executable link, and for such users the shim replaced that link at the first call that is typical of a daemon.
It now does so at the start, except under `/usr` (but not `/usr/local`), where package managers rename. That costs each such start a child with a user namespace.

The bug remains where the host forbids user namespaces or the process has a seccomp filter. Copying the program to anonymous memory would protect it there, but costs its size in each process
and removes it from `/proc/PID/maps`, where runtimes look for it. That was not built.

Test: `TestUpgradeDoesNotAffectRunningProgram`.
