# A timeout of process 1 restarted at each ignored signal

An independent test of the client saw a `poll` of 1 s take 4 s in the first process of a PID namespace. The shim caught signals that the kernel discards for that process, and then repeated the call in full.
It no longer catches the six common ones there.

Test: the case `timeout_of_process_1` of `TestShimKeepsNativeSemantics`.
