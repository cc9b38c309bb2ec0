# `ssh-early-disconnect-acknowledges-command`

- **Found by:** an independent test of [a fix](ssh-redirected-command-ends-early.md). Release 0.3.0 has it too.
- **Symptom:** `history` showed an SSH command that has closed its output but still runs as `acknowledged` if a library such as paramiko, or a server other than OpenSSH, disconnects within a second of the EOF.
- **Cause:** the EOF then stands for the end of the command. An ordinary command whose status the client does not await leaves the same recording.
- **Fix:** `history` shows every such command as `unknown`, with the note that its output ended and no exit status was read. Inference and `why` still take the EOF as its end, since most paramiko scripts would otherwise lose their edges.
- **Test:** `TestDisconnectAfterTheOutputLeavesTheOutcomeUnknown` in `internal/analysis/protocol/ssh`.
