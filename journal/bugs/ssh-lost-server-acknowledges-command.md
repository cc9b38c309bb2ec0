# Open: `ssh-lost-server-acknowledges-command`

- **Found by:** an independent test of [a fix](ssh-redirected-command-ends-early.md). Release 0.3.0 has it too.
- **Symptom:** `history` also shows such a command as `acknowledged` if its `sshd` is killed, or if a library such as paramiko disconnects within a second of the EOF.
- **Cause:** without an exit status or a timeout, `traffic/ssh.go` takes the EOF for the end of the command.
- **Not attempted.**
- **Test:** `TestKnownIssues/ssh-lost-server-acknowledges-command` is expected to fail.
