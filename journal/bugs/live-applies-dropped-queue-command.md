# Open: `live-applies-dropped-queue-command`

**Found by** an independent test of the replay.

**Symptom.** A live replay applies a dropped `LPOP`, `RPOPLPUSH`, `APPEND` or `XADD` and diverges, although the retry shows that it had no effect.

**Cause.** `findValueEvidence` has no evidence for a pop, an append or a stream entry, and `examineWrite` stops at the first witness that writes, which is the retry. An unanswered `XADD *` also keeps its `*`.

**Fix.** Not attempted.

**Test.** `TestKnownIssues/live-applies-dropped-queue-command` in `test/reproducers` is expected to fail.
