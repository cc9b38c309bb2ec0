# Open: `ssh-event-loop-timeout-acknowledges-command`

- **Found by:** an independent test of [a fix](ssh-redirected-command-ends-early.md). Release 0.3.0 has it too.
- **Symptom:** `history` shows an SSH command that has closed its output as `acknowledged` if a client with an event loop, such as asyncssh, gives up while it still runs.
- **Cause:** a wait in `epoll` does not count as a timeout of the connection, so the EOF stands for the end of the command.
- **Not attempted.**
- **Test:** `TestKnownIssues/ssh-event-loop-timeout-acknowledges-command` is expected to fail.
