# Processes that shared their descriptors replayed other output as exact

- **Found by:** a search for the mistake of [thread-with-own-descriptors-falsely-exact](thread-with-own-descriptors-falsely-exact.md) elsewhere.
- **How it showed:** a child of `clone(CLONE_FILES)` redirected descriptor 1 to `/dev/null`. The replay printed what its parent then wrote there, and said `reproduced`.
- **Cause:** `descriptor.Table.Fork` always copies, and each process applies only its own events to its table. The recording lacks the order of the descriptor calls of both.
- **Fix:** such a process counts in the ring each call that copies or closes a standard stream. The others record a gap at their next call. Without such a change they replay as before.
- **Cost:** these processes cache no descriptor flags. The script has one counter, so a process also gets the gap for a table that it does not share.
- **Regression:** an independent test found needless halts after `unshare(CLONE_FILES)` and `CLOSE_RANGE_CLOEXEC`. A process with one thread now stops counting once it has unshared its table, and a `close_range` with flags does not count.
- **Not covered:** [two kinds of change](shared-stream-change-has-no-gap.md) and earlier recordings have no gap. Inference does not know the file of a descriptor that the other process has opened.
- **Test:** `TestChangeOfAStreamInASharedDescriptorTableIsAGap`.
