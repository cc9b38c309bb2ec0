# Output through a descriptor from recvmmsg was missing

A review of the call table found that replay omitted what a script wrote to a standard stream that it had received with `recvmmsg`. Only `recvmsg` identified its descriptors. Now each message of both calls does.

Test: the case `output_received_in_batch` of `TestShimKeepsNativeSemantics`.
