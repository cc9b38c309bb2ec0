# With `--run-ahead`, a last line without a line feed followed those of later scripts

**Found by** an independent check of a fix.

**Symptom.** A lock ordered scripts that each printed a number without a line feed. The numbers appeared out of order, and on workers only at the end.

**Cause.** A line was completed at the exit of a script only if no other of its processes was still in the sandbox, and a process leaves that some time after its exit has taken effect.
The committer also passed on the kind of call only if a callback needed it, and workers that run ahead completed no lines.

**Fix.** A process counts as finished once its last access takes effect, and the last one of a script completes its lines. The coordinator holds a worker's line feed until it has committed the last access of each process of that script.

**Cost.** None measured.

**Test.** `TestPartialLineOfAPipelinePrecedesLaterScripts` in `test/workers`.
