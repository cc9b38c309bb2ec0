# Open: a library that was only touched explains a divergence

- **Found by:** a review of [the search for foreign writes](foreign-memory-write-has-no-gap.md).
- **How it showed:** after `touch` of a loaded library, a divergence with another cause was reported as a gap, because the library "was modified in place". The message named `/proc/self/fd/22`.
- **Cause:** the agent sees only the modification time.
- **Partial fix:** the message now has the library's path, and says that its time changed.
- **No full fix:** a hash would not decide it. `cp` of identical bytes truncates the file, which discards the process's relocated pages too.
- **Tests:** `TestLibraryThatUnrecordedProcessOverwritesIsGap`, and `TestTouchedLibraryDoesNotExplainDivergence`, which is expected to fail.
