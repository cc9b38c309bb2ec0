# Open: `ssh-redirected-command-ends-early`

- **Found by:** an independent test of the clients and connectors.
- **Symptom:** a remote script that starts with `exec >log 2>&1` counts as answered at once. A `likely` edge puts it before a read that it overlaps, and `history` shows it as `acknowledged` even if `ssh` was killed.
- **Cause:** `endOutput` in `protocol/ssh/channel.go` takes the server's EOF for the end of the command.
- **Not attempted.** The command should end at the later of the EOF and the exit status, or at the server's close. A client such as paramiko may disconnect between those two, which needs a rule that keeps its ordinary commands `acknowledged`.
- **Test:** `TestKnownIssues/ssh-redirected-command-ends-early` is expected to fail.
