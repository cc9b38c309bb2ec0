# `grep` missed files that `rm -r` deleted

**Found by** an independent test of the commands for on-call engineers.

**Symptom.** `grep` found no match for such a file, and `dump` folded its deletion into the loading of code.

**Cause.** Every access on a directory's descriptor counted as loading code.

**Fix.** Of the calls that take a path, only an open can load code. So can a change inside `__pycache__`.

**Test.** `TestDumpAndGrepOmitNoStepOfTheScript` in `internal/cli`.
