# A write to a script's memory or library gave a divergence without a gap

A review of the shim found it. After another process had written to `/proc/PID/mem`, or had overwritten a loaded library with `cp`, replay blamed the script. No event of the script shows such a write.

After a divergence that no gap explains, replay now searches up to 20 million events of the same host for an open of that file for writing, a `process_vm_writev` or a `ptrace` write, and reports it as a gap.
That needs no new events, so it also works for earlier recordings and for writers that are not replayed. A successful replay costs nothing more.
For unrecorded writers, the agent compares the modification time of each library when a process ends, with two `statx` calls per library, and adds the path to the End. It can do so only for files that it keeps open.

An unrecorded write to `/proc/PID/mem` is beyond a fix: the kernel tells neither the process nor the agent. Replay still halts at the first difference.

Tests: `TestRecordedWriteToForeignMemoryIsGap` and `TestLibraryThatUnrecordedProcessOverwritesIsGap`.
