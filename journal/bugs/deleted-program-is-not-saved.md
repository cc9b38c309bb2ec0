# A mapped file that its script deleted at once was lost

**Found by** an independent test of the core.

**Symptom.** Replay halted at a gap if a script ran a program and deleted it while the agent was down. It needed no fault for a file that is not code: `git add` maps its index and replaces it within milliseconds.

**Cause.** The event of a mapping only names its file, which the agent opens up to 40 ms later, or after its restart.

**Fix.** The shim logs such references in the ring's header, and the agent publishes how many are durable. Before an `unlink` or `rename` of a file whose reference is not, the shim copies it to the ring file, where any later agent finds it. A child process makes the copy, since closing the file would release the script's POSIX locks.
Copying each file when it is mapped was rejected, because a loop would fill the ring. Waiting for the agent does not help while that is down.

**Cost.** One `stat` for each deleted or renamed path while a reference is unsaved, and a child and a copy if it is that file. A file that is overwritten in place, or deleted by another script, can still be a gap.

**Tests.** `TestScriptThatReplacesItsProgramReplays` and `TestScriptThatReplacesAMappedFileReplays`.
