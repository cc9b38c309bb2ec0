# Output was wrong when one thread redirected it while another printed

An independent test of the client found 23 of 3,653 lines wrong in a replay with `output_exact`.

A write records its entry and releases the run lock before the kernel resolves its descriptor, so a later `dup2` could overtake it. A `dup2` or `close` of a standard stream
now waits for such writes. It goes on after 100 ms, when the write is taken to be blocked in the kernel.

Test: `TestRecordingReplaysExactly/output_during_dup2`.
