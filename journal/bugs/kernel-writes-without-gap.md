# Some writes of the kernel were neither recorded nor a gap

A review of the call table found four, after which replay reported a divergence. Replay now clears `msg_controllen` for a null control buffer, as the kernel does.
`SO_GET_FILTER`, the counters of legacy iptables and `PR_SET_MM` are gaps that replay passes, and names if the script then differs.

Tests: `TestUnrecordedOutputOfSocketOptionIsGap`, and the case `control_length_without_buffer` of `TestShimKeepsNativeSemantics`. The last two gaps have none.
