# Open: a link count can replay before the `unlink` that lowered it

**Symptom.** `stat -c %h` has no edge from the removal of another name of the file.

**Cause.** The `unlink` shows no inode, and the check no time.

**Fix.** Recording the inode at each `unlink` was not attempted.

**Test.** `TestLinkCountWithoutATimeFollowsAnUncheckedRemoval` is expected to fail.
