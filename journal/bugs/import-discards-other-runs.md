# A second import deleted the other runs of the first

**Found by** an independent test of the operator's tools.

**Symptom.** After the import of an export with `--causes=false`, the writer that the first import had was gone.

**Cause.** The file is named by the ID of its first recording, which does not cover the attached ones.

**Fix.** The new file gets each attached recording of both that has a process which the others lack, or more of its accesses, or fewer gaps.

**Test.** `TestImportKeepsTheOtherRunsOfEarlierImports`.
