# Seven ways to wait for another script made no edge

- **Found by:** An independent test of replay, with scripts that witness their own order.
- **Symptom:** The replay printed the second script's line before the first's, with status 0.
- **Cause:** The index had no case for a poll that saw a close, `utime`, `chmod`, the file of a socket, the source of `sendfile`, inotify or message queues.
- **Fix:** Each has one, as do `chown`, `mknod` and System V messages.
- **Test:** `TestReplayKeepsTheOrderThatScriptsWitness`.
