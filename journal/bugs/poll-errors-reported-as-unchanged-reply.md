# `why` said that a poll's reply never changed, although later attempts got errors

**Found by** an independent test of shell scripts.

**Symptom.** Three replies said `running` and five were HTTP 401. The cause had only the first three.

**Cause.** The finding started from the last successful read, and looked only at the attempts before it.

**Fix.** "Never changed" requires that no attempt failed. The cause counts the later failures and quotes the last.

**Test.** `TestPollReportsItsFailedAttempts` in `internal/debug/explain`.
