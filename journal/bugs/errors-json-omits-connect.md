# `dump --errors --json` omitted a refused connection

**Found by** an independent test of the commands for on-call engineers.

**Symptom.** The text listed a refused non-blocking `connect`, and the JSON was empty.

**Cause.** That error is the result of `getsockopt`, which is no access, and the JSON had its own filter.

**Fix.** Both use `IsError`. The row has the call `getsockopt` and the number of the preceding access.

**Test.** `TestDumpAndGrepOmitNoStepOfTheScript` in `internal/cli`.
