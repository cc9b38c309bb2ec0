# An excluded script was recorded after a filter that read it through a link

- **Found by:** an independent test of [a fix](reader-of-excluded-pipe-misjudged.md). Release 0.3.0 has it too.
- **Symptom:** `perl -pe1 link.sh | sh` recorded an excluded script if `link.sh` was a symbolic link to it.
- **Cause:** the shim took the first operand after an option with attached code for the interpreter's script, and marks no pipe for a linked one.
- **Failed attempt:** always marking the pipe stopped the recording of a shell that sourced the output of a linked script.
- **Fix:** the operand is the script only if, by the arguments before it, the interpreter would otherwise read its standard input.
- **Test:** `TestReaderOfAPipeIsExcludedOnlyForTheScript`.
