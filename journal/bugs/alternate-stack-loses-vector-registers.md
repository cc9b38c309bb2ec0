# A handler on an alternate stack changed the AVX registers

The [fix for other handlers](handler-clobbers-vector-registers.md) left this open, because a frame with room for AVX-512 overflows a 2 KiB stack that suffices on other processors.
Code that kept an AVX register across an inline `syscall` instruction computed with wrong values. The handler's `uc_stack` was also not the script's, and `SS_AUTODISARM` failed.

The frame now has room for the registers of the recording processor, as the kernel's has. The signal's event stores that size and the stack, so replay builds the same frame on any processor.
It costs one buffer role, and 32 bytes for each signal of a thread that has an alternate stack.

Tests: the cases `vector_registers_survive_handler_on_alternate_stack` and `context_has_alternate_stack` of `TestShimKeepsNativeSemantics`.
