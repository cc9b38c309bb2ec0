# `recvmmsg` lost the sender of a later message

A reading of the call table found that every name was cut to the capacity of the first message's, so replay diverged with no gap. The shim now records each name at its returned length.

Test: the case `second_message_has_larger_name` of `TestShimKeepsNativeSemantics`.
