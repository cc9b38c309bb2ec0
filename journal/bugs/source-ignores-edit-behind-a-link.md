# `--source` ignored an edit below a linked working directory

- **Found by:** An independent test of replay.
- **Symptom:** After `cd app/current`, Python opened `app/releases/5/push.py`, and the recorded file ran.
- **Cause:** Only `readlink` made a link known, and not `getcwd`.
- **Fix:** A result of `getcwd` that differs from the directory's name is a link too.
- **Cost:** None.
- **Test:** `TestEditBelowALinkedWorkingDirectoryIsNotIgnored`.
