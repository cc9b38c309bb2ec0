# Open: `piped-excluded-script-with-option-is-recorded`

**Found by** an independent test of the fixes of the client.

**Symptom.** A piped excluded script is recorded if its interpreter has an operand, as in `bash -euo pipefail` or `bash /dev/stdin`.

**Cause.** `has_script_on_input` takes the first argument that does not start with `-` for the script.

**Fix.** Not attempted.

**Test.** `TestKnownIssues/piped-excluded-script-with-option-is-recorded` in `test/reproducers` is expected to fail.
