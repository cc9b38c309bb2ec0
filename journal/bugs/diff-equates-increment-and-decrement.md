# `diff` called an increment and a decrement equal

**Found by** an independent test of the commands' answers.

**Symptom.** `diff` reported "the same order and outcomes" for `INCR` against `DECR`, and for a transaction that deleted a list before it pushed against one that only pushed.

**Cause.** It compared only the kind of a request's last mutation of a key.

**Fix.** It compares the kinds of all the request's mutations of the key, in order, and the sign of a counter's change. A second test added the end of a list and whether a key expires. Amounts, including the sign of a floating-point one, and the number of adjacent equal changes are values, which `diff` ignores.

**Failed attempt.** Comparing mutations alone missed a `DEL` that found nothing, which is decoded as a read. Reads that find nothing count too.

**Cost.** None was measured.

**Test.** `TestDiffComparesEachDeviceAndEachChild`, `TestDiffIgnoresTheSizeOfAChange`.
