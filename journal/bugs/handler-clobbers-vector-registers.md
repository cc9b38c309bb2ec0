# A signal handler changed the AVX registers

A review of the shim's assumptions found that a handler which ran at a call preserved only the `fxsave` state. Code that kept an AVX register across an inline `syscall` instruction then computed with other values.

The frame now has 2,176 more bytes for the AVX and AVX-512 state, under a feature bit. A frame on an alternate stack [got them later](alternate-stack-loses-vector-registers.md).

Test: the case `vector_registers_survive_handler` of `TestShimKeepsNativeSemantics`.
