# Open: `ssh-early-disconnect-acknowledges-command`

- **Found by:** an independent test of [a fix](ssh-redirected-command-ends-early.md). Release 0.3.0 has it too.
- **Symptom:** `history` shows an SSH command that has closed its output but still runs as `acknowledged` if a library such as paramiko, or a server other than OpenSSH, disconnects within a second of the EOF.
- **Cause:** the EOF then stands for the end of the command.
- **Fix:** none was built. An ordinary command whose status the client does not await leaves the same recording, so every such command would become `unknown`.
- **Test:** `TestDisconnectAfterTheOutputLeavesTheOutcomeUnknown` in `internal/analysis/protocol/ssh` is expected to fail.
