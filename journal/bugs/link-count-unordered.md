# Open: the link count of an open file is not ordered after its removal

**Found by** a fuzzer of file calls.

**Symptom.** There is no edge from an `unlink` to an `fstat` that shows no link.

**Cause.** Probably an `fstat` does not count as a read of the name of its file.

**Attempts.** None was attempted.

**Test.** `TestLinkCountOfAnOpenFileFollowsItsRemoval`, expected to fail.
