# `--source` ignored the edit of a renamed or linked file

**Found by** an independent test of the fixes of the client.

**Symptom.** `--source` said `reproduced` without running an edited file that the script read only after renaming or linking it.

**Cause.** Files were served by path, and `ApplyFileCall` did not keep the origin of a new name.

**Fix.** `fileNames` maps each name that the script has changed, of a file or a directory, to the file's origin. It covers renames, exchanges, hard and symbolic links, and removals.
Whether the script has written a file is kept by origin too, and a descriptor keeps the origin that its file had at the open. If the origin has no local file, the new name is served, as in a copy from after the run.

**Rejected.** Always preferring the origin drops an edit of the new name in a copy from after the run, which has both names.

**Cost.** Reading such a file is an error if both local files exist and differ, unless the recorded status tells them apart.

**Not covered.** A name that another script has changed.

**Test.** `TestEditOfRenamedOrLinkedFileIsRun`.
