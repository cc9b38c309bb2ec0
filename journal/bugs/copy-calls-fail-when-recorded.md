# copy_file_range, vmsplice and tee failed only when recorded

It was a documented limit. The shim refused them so that callers would fall back to calls whose bytes it can record. A script that called `os.copy_file_range` failed.

A hook of glibc's `copy_file_range` now reads and writes. Passing it to the kernel was rejected: `cat` into a log file would halt replay, and inference would lose what `cp` wrote.
`tee` and `vmsplice` go to the kernel, and [were gaps at first](vmsplice-halts-replay.md). This has a feature bit.

Independent tests broke these attempts:

| Attempt | Result |
|---|---|
| Copy overlapping ranges of one file | It corrupted the file. They are now refused, as in the kernel |
| `vmsplice` as a `writev` | It waited where the kernel returns a short count. Undone |
| `splice` to descriptor 1 or 2 as a read and a write | It ignored a signal, or else lost the bytes that it had read. It also truncated datagrams and could not be cancelled. Undone; see [the later fix](splice-to-output-is-refused.md) |

Tests: the case `copy_between_files` of `TestShimKeepsNativeSemantics`, and `TestUncapturedEffectsAreGaps`.
