# Open: `sudo-launcher-runs-out-of-memory`

- **Found by:** an independent test of the client. Release 0.3.0 has it too.
- **Symptom:** with `link_sudo` and `ulimit -v` near 200 MB, up to 4% of the calls of `sudo` crash in Go's runtime and never run their command.
- **Probable cause:** `execPrivileged` maps the whole ring.
- **Not attempted.**
- **Test:** `TestKnownIssues/sudo-launcher-runs-out-of-memory` is expected to fail.
