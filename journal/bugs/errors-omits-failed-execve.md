# `dump --errors` omitted a failed exec of a script

**Found by** an independent test of the commands for on-call engineers.

**Symptom.** `./post-change.sh` lacked the execute bit, and no error was listed.

**Cause.** Any failure on a path with a source extension counted as an interpreter's search for a module.

**Fix.** An exec never counts as loading code.

**Test.** `TestDumpAndGrepOmitNoStepOfTheScript` in `internal/cli`.
