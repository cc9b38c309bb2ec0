# copy_file_range, vmsplice, tee and splice failed only when recorded

It was a documented limit. The shim refused them so that callers would fall back to calls whose bytes it can record. A script that called `os.copy_file_range` or `os.splice` failed.

Hooks of glibc's `copy_file_range`, and of `splice` to descriptor 1 or 2, now read and write. `vmsplice` is recorded as a `writev`. `tee` goes to the kernel and is a gap. This has a feature bit.

Passing all of them to the kernel was rejected: `cat` into a log file would halt replay, and inference would lose what `cp` wrote.

An independent test of the first version found two hangs. `splice` retried after `EINTR`, and `vmsplice` was a real `writev`, which waits where the kernel returns a short count.
It also found that overlapping ranges of one file were copied instead of refused.

Tests: the cases of `copies.c` in `TestShimKeepsNativeSemantics`, and `TestUncapturedEffectsAreGaps`.
