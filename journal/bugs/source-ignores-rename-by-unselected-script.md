# `--source` ignored a rename by a script that was not replayed

- **Found by:** the author of [an earlier fix](source-ignores-rename-by-another-script.md).
- **Symptom:** with `-p` and a served directory, `--source` said `reproduced` without running an edited file that another script had renamed.
- **Cause:** only replayed processes reported their changes of names.
- **Fix:** before the replay, the other processes of the same hosts are read up to the last replayed access, and their renames, links and writes are applied. The existing error then names the `--source` to add.
- **Failed attempt:** reading them in the order of their indexes put a shell's write before its child's earlier rename. A child is now read at its fork.
- **Cost:** one pass over those processes, only with a served directory and `-p`.
- **Tests:** `TestEditOfFileThatAnUnselectedScriptRenamedIsNotIgnored`, `TestRenameAfterTheSelectedScriptIsNoReasonToRefuse`.
