# A preemption overwrote a reused alternate stack

It was a documented limit. The shim saved a preempted thread's registers on its alternate signal stack, even if no handler used that stack and the program had reused its memory.

That exists for Go, whose own stacks are too small. It now happens only if the handler of `SIGURG` has `SA_ONSTACK`, as Go's does.

Test: the case `preemption_with_reused_alternate_stack` of `TestShimKeepsNativeSemantics`.
