# An SSH command counted as finished when an event loop gave up

- **Found by:** an independent test of [a fix](ssh-redirected-command-ends-early.md). Release 0.3.0 has it too.
- **Symptom:** `history` showed an SSH command that had closed its output as `acknowledged` if a client with an event loop, such as asyncssh, gave up while it still ran.
- **Cause:** a wait in `epoll` did not count as a wait for the connection, so the EOF stood for the end of the command.
- **Fix:** a client that has received on the connection after an `epoll` wait counts as reading it until its last such wait.
- **Cost:** indexes are rebuilt.
- **Test:** `TestCommandEndsWithItsExitStatus` in `internal/analysis/protocol/ssh`.
