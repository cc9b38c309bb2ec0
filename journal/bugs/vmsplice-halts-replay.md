# Replay halted at vmsplice and tee

An independent test of [the fix that enabled these calls](copy-calls-fail-when-recorded.md) found that a program which used to fall back to `write` no longer replayed: both calls were gaps.

They are now accesses. `vmsplice` is recorded like `writev`, and `tee` like `splice`. A `vmsplice` that reads a pipe stays a gap, since only the kernel knows the direction.
One to the script's output makes `output_exact` false, because the pipe refers to memory that the script may still change.

Tests: the case `vmsplice_and_tee` of `TestShimKeepsNativeSemantics`, and `TestUncapturedEffectsAreGaps`.
