# `--source` ignored the edit of a file that another script renamed

- **Found by:** a review of [an earlier fix](source-ignores-edit-of-renamed-file.md).
- **Symptom:** with a served directory, `--source` said `reproduced` without running an edited file that one script had renamed or linked and another read.
- **Cause:** each script knew only its own changes of names.
- **Fix:** an open or a read of a file that is not served looks up its path among the names that the host's other scripts have given. If the local file's size or content differs from the recorded one, the replay ends with an error that names the `--source` to add.
- **Rejected:** serving the file. A third script may have overwritten it, and its output would then be false.
- **Cost:** in that case, and for a backup copy that the user did not mean to edit, the error is needless.
- **Fixed later:** [the rename by a script that is not replayed](source-ignores-rename-by-unselected-script.md).
- **Tests:** `TestEditOfFileThatAnotherScriptRenamedIsRefused`.
