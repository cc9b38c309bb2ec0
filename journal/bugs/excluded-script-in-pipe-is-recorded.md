# An excluded script was recorded if it was piped to its interpreter

**Found by** a review of the documented limits.

**Symptom.** `cat rotate_keys.sh | sh` recorded the script and all that it did.

**Cause.** Exclusion matches the names of files, and a pipe has none.

**Fix.** A program such as `cat` that opens an excluded script notes the inode of its output pipe in the ring. An interpreter without a script argument that reads that pipe as its standard input leaves the recording before the payload is written.

**Option that lost.** Excluding every reader would drop the parent of `$(wc -l rotate_keys.sh)`.

**Not covered.** [Some programs in between](reader-of-excluded-pipe-misjudged.md) are recorded with what they read. Concurrent pipelines [can replace each other's marks](excluded-pipe-loses-its-mark.md).

**Test.** `TestExcludedScriptInPipeIsNotRecorded`. `TestKnownIssues/excluded-script-in-pipe-is-recorded` shows what remains.
