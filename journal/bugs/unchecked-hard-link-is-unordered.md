# A link count could replay before the `unlink` that lowered it

**Symptom.** `stat -c %h` had no edge from the removal of another name of the file.

**Cause.** The `unlink` shows no inode, and the check no time.

**Fix.** A `statx` that asks for the link count and gets no `st_ctime` is guessed to follow the last removal by each process, among the host's last 64 changes by name.

**Cost.** Guesses from unrelated removals. Recording the inode at each `unlink` would be exact, and was not attempted.

**Test.** `TestLinkCountWithoutATimeFollowsAnUncheckedRemoval`.
