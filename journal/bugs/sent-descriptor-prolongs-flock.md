# A descriptor on its way to the agent kept a script's lock

- **Found by:** independent test of the client.
- **Symptom:** in a chroot, `flock` failed right after the file was closed: once in 100 times, and always while the agent was paused.
- **Cause:** the shim sent the script's own open file description for a mapping, and for a read if `/proc` was absent.
- **Fix:** it sends a handle with `O_PATH`, which `open_tree` provides without `/proc`. Without a handle the content goes through the ring.
- **Test:** `TestSentFileProlongsNoLockWithoutProc`.
- **Not covered:** executable mappings, and a data file over half of the ring that the agent cannot open as the user.
