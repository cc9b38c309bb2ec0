# Open: `why-blames-pid-file-for-killed-child`

**Found by** an independent test of the fixes.

**Symptom.** If another script kills a child with `kill -KILL $(cat worker.pid)`, `why` names the write of that file as an unconfirmed cause, and not the kill.

**Cause.** Not traced. The shell's message has the PID, which is also the content of the file.

**Fix.** Not attempted.

**Test.** `TestKnownIssues/why-blames-pid-file-for-killed-child` in `test/reproducers` is expected to fail.
