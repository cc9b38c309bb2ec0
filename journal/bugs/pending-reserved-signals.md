# A pending SIGSEGV killed the script, and a pending SIGSYS was invisible

Both were documented limits. While a blocked SIGSEGV from `kill` was pending, a bad pointer in a call killed the process. `sigpending`, `sigwait` and `sigsuspend` missed a blocked SIGSYS.

The shim needs both signals unblocked. It blocked the first in the kernel all the same, and kept the second in a flag that no call saw. It now keeps all four of its signals itself,
and makes them pending in the kernel only for the length of a call of the script.

Tests: the cases `bad_pointer_with_pending_signal` and `wait_for_blocked_sigsys` of `TestShimKeepsNativeSemantics`.
