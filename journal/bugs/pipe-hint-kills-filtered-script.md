# A pipe's write hint got a script killed

- **Found by:** an independent test of commit cb880048.
- **Symptom:** under an inherited seccomp filter that kills at unusual `fcntl` commands, `cat rotate_keys.sh | sh` and later pipelines died of `SIGSYS`. A script could also see the hint.
- **Cause:** the shim called `F_SET_RW_HINT` and `F_GET_RW_HINT`, which its probe does not try.
- **Fix:** the hint was undone. No release has it.
- **Cost:** [excluded-pipe-loses-its-mark](excluded-pipe-loses-its-mark.md) is open again.
- **Test:** `TestFixedIssues/pipe-hint-kills-filtered-script`.
