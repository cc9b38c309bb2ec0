# Open: `--source` refuses an unedited copy after a rename to a backup

- **Found by:** an independent test of [an earlier fix](source-ignores-rename-over-served-file.md).
- **Symptom:** one script renamed `lib.sh` to `lib.bak` and installed another, and a second read `lib.bak`. A `cp -r` copy from after the run was refused.
- **Cause:** only the recorded size and time showed that the local file is not one that the rename replaced.
- **Failed attempt:** accepting a file of the recorded size if no script had removed or replaced a component of its path. That fixed this case, but the tests of renames then failed once, and not in later runs.
  The cause was not confirmed. From reading the code, a removal is applied at its Exit, while the reader's gate waits only for its Entry. The reader could then get a stale file under `reproduced`, which is worse than a refusal.
- **Second attempt, undone (cfa69db9):** reading all renames from the recording, and serving a file of the recorded size if `RENAME_NOREPLACE` had created its name.
  An independent test gave it a copy from before the run with a stale `lib.bak`, which an unrecorded command had deleted. The replay said `reproduced` and never ran the edit. The size cannot tell the two copies apart.
- **Open:** a copy that keeps the modification times is accepted.
- **Test:** `TestCopyFromAfterARenameToANewNameIsServed`, which is expected to fail.
