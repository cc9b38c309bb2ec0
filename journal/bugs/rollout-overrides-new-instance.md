# A rollout replaced the command of an instance that was added later

- **Found by:** An independent test of the fixes of `rollout` and `check`.
- **Symptom:** After `rollout --unit sync@`, a new instance with its own `ExecStart` in a drop-in ran the command of the template until the next reload. Shown with `systemd-analyze`; no systemd was booted.
- **Cause:** The generated drop-in, with its copy of the command, sorted after all others. Systemd reads the drop-ins of an unloaded service at its start, without running the generators.
- **Fix:** The generated drop-in sorts directly after the last file that sets `ExecStart`, so a later one overrides it, unrecorded until the next reload. A drop-in named `zzzz.conf` no longer prevents recording; the test of the comparison of commands now uses an escaped backslash at the end of a line.
- **Cost:** None. An edit of an existing file still needs the reload that systemd asks for.
- **Test:** `TestDropInThatIsAddedWithoutAReloadOverridesTheCommand`.
