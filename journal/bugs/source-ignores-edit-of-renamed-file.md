# `--source` ignored the edit of a renamed or linked file

**Found by** an independent test of the fixes of the client.

**Symptom.** `--source` said `reproduced` without running an edited file that the script read only after renaming or linking it.

**Cause.** Files were served by path, and `ApplyFileCall` did not keep the origin of a new name.

**Fix.** `fileNames` maps each name that the script has changed, of a file or a directory, to the file's origin. It covers renames, exchanges, hard and symbolic links, and removals.
Whether the script has written a file is kept by origin too, and a descriptor keeps the origin that its file had at the open. If the origin has no local file, the new name is served, as in a copy from after the run.

**Rejected.** Always preferring the origin drops an edit of the new name in a copy from after the run, which has both names.

**Regressions.** An independent test of the fix found three, and one missed case:
- A file that `ln -f` had replaced with data was still served. Written files are now noted wherever they are, which also covers a directory that is moved in.
- A switched symbolic link was refused if the local copy had a regular file of its name. A link that replaces a name now decides.
- A recorded open that the edit had shifted left its descriptor without an origin. It is now found by its path (`TestEditedOutputBetweenTwoRenamedFiles`).
- After a rename of the working directory, a relative path led to the wrong file. The kernel's path of the open is now preferred.

**Cost.** The replay keeps the path of each file that the script opens. Reading such a file is an error if both local files exist and differ, unless the recorded status tells them apart.

**Not covered.** A name that [another script has changed](source-ignores-rename-by-another-script.md).

**Test.** `TestEditOfRenamedOrLinkedFileIsRun`.
