# `why` called a killed polling loop a timeout

**Found by** an independent test of the fixes.

**Symptom.** If an unrecorded process terminated a polling loop, `why` gave the kind `timeout`, and not `killed`.

**Cause.** Only the findings of waits looked for a signal without a recorded sender. A poll of a key that nobody writes has its own finding, `findPoll`.

**Fix.** That finding is `killed` if such a signal came between the last attempt and the failure, and the script reported no timeout.

**Test.** `TestUnrecordedSignalThatEndsAPollIsAKill` and `TestPollThatItsParentTerminatesIsATimeout` in `internal/debug/explain`.
`TestSignalThatEndsAPollIsATimeout` had expected `timeout` for a `SIGTERM` without a sender, contrary to the manual. It now runs the same cases with `SIGALRM`.
