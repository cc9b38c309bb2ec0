# A seccomp filter killed the script at the shim's own signals

It was a documented limit. The shim sends signals to preempt a thread, to repeat a fatal signal and to make one pending again. A filter that forbids `tkill` or `rt_tgsigqueueinfo` then killed the script with `SIGSYS`.

Allowing those calls would let a confined process signal others. They now fail instead, and the shim sends the signal with a timer, which can reach only its own threads. Such a signal has no sender.

Tests: the cases `filter_and_abort`, `filter_and_broken_pipe` and `filter_and_preemption` of `TestShimKeepsNativeSemantics`.
