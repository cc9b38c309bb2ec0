# An SSH command counted as finished when its server was killed

- **Found by:** an independent test of [a fix](ssh-redirected-command-ends-early.md). Release 0.3.0 has it too.
- **Symptom:** `history` showed an SSH command that had closed its output as `acknowledged` if its `sshd` was killed within a second.
- **Cause:** some devices disconnect after the EOF without an exit status, so any such disconnect stood for the end of the command.
- **Fix:** it does not if the server is OpenSSH, which reports every exit. [The other cases](ssh-early-disconnect-acknowledges-command.md) have their own note.
- **Cost:** indexes are rebuilt.
- **Test:** `TestCommandEndsWithItsExitStatus` in `internal/analysis/protocol/ssh`.
