# An SSH command that closed its output counted as finished

**Found by** an independent test of the clients and connectors.

**Symptom.** A remote script that started with `exec >log 2>&1` counted as answered at once. A `likely` edge put it before a read that it overlapped, and `history` showed it as `acknowledged` even if `ssh` was killed.

**Cause.** The server's EOF was taken for the end of the command.

**Fix.** A command ends at the later of its EOF and its exit status, or when the server closes the channel first. Without either, its outcome is unknown if OpenSSH disconnected, or if another client kept reading for a second after the EOF.

**Limit.** A client such as paramiko may disconnect at the EOF, before the status of an ordinary command arrives. A command that continues leaves the same recording in that case, so both end at the EOF.

**Cost.** The reply of an ordinary command ends at its status, if that follows the EOF.

**Test.** `TestRedirectedCommandOverlapsALaterCommand` and `TestCommandEndsWithItsExitStatus` in `internal/analysis/protocol/ssh`.

**Cost, from a test of the fix.** If a server sends output and EOF but neither an exit status nor a close, and then disconnects or is left idle, the outcome is `unknown`. It had been `acknowledged`.
