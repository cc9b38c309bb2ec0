# Open: `filter-of-linked-excluded-script-is-recorded`

- **Found by:** an independent test of [a fix](reader-of-excluded-pipe-misjudged.md). Release 0.3.0 has it too.
- **Symptom:** `perl -pe1 link.sh | sh` records an excluded script if `link.sh` is a symbolic link to it.
- **Cause:** the shim takes the first operand after an option with attached code for the interpreter's script, and marks no pipe for a linked one.
- **Failed attempt:** always marking the pipe stopped the recording of a shell that sourced the output of a linked script.
- **Test:** `TestKnownIssues/filter-of-linked-excluded-script-is-recorded` is expected to fail.
