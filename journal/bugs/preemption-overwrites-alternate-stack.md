# A preemption overwrote a reused alternate stack

It was a documented limit. The shim saved a preempted thread's registers on its alternate signal stack, even if no handler used that stack and the program had reused its memory.

That exists for Go, whose own stacks are too small. It now happens only if the action of a signal other than a fault has `SA_ONSTACK`.
The first fix checked only Go's `SIGURG`, and an independent test found that it overflowed a coroutine's stack.

Tests: the cases `preemption_with_reused_alternate_stack` and `preemption_on_small_stack` of `TestShimKeepsNativeSemantics`.
