# `--source` was ignored for a script behind a symbolic link

- **Found by:** An independent test of replay.
- **Symptom:** The recorded code ran instead of the edited one, with status 0.
- **Cause:** Any call that named the path counted as a use, here Python's `readlink`. The file was then read through the link.
- **Fix:** Only a read or a mapping counts as a use, and paths are resolved through the links that the process has read.
- **Test:** `TestSourceIsFoundThroughASymbolicLink`, `TestSourceThatIsNeverReadIsUnused`.
