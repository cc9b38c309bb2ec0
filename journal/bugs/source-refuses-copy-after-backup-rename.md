# Open: `--source` refuses an unedited copy after a rename to a backup

- **Found by:** an independent test of [an earlier fix](source-ignores-rename-over-served-file.md).
- **Symptom:** one script renamed `lib.sh` to `lib.bak` and installed another, and a second read `lib.bak`. A `cp -r` copy from after the run was refused.
- **Cause:** only the recorded size and time showed that the local file is not one that the rename replaced.
- **Failed attempt:** accepting a file of the recorded size if no script had removed or replaced a component of its path. That fixed this case, but the tests of renames then failed once, and not in later runs.
  The cause was not confirmed. From reading the code, a removal is applied at its Exit, while the reader's gate waits only for its Entry. The reader could then get a stale file under `reproduced`, which is worse than a refusal.
- **Partial fix:** before it refuses, the replay reads all removals and renames from the recording, so the order of the replayed processes does not matter. It serves a file of the recorded size if a rename with `RENAME_NOREPLACE`, as of `mv`, created its name, no other call removed or renamed a component of its path, and no process of the host has a gap.
- **Cost:** one more pass over the recording, only where the replay would otherwise be refused.
- **Open:** if the backup may have existed before, a copy from before the run can have it too. A copy that keeps the modification times is accepted.
- **Tests:** `TestCopyFromAfterARenameToANewNameIsServed`. `TestCopyFromAfterARenameOverABackupIsServed` is expected to fail.
