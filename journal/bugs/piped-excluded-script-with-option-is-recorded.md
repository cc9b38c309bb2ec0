# A piped excluded script was recorded if its interpreter had an operand

**Found by** an independent test of the fixes of the client.

**Symptom.** A piped excluded script is recorded if its interpreter has an operand, as in `bash -euo pipefail` or `bash /dev/stdin`.

**Cause.** `has_script_on_input` takes the first argument that does not start with `-` for the script.

**Fix.** `find_script_descriptor` replaces it. It knows `+` options, `-s` among other letters, the values of `-o`, `-O`, `-W` and `-X`, and paths such as `/dev/stdin` and `/dev/fd/63`. A read of that pipe through any descriptor excludes the interpreter.

**Regression.** That parser was [replaced](reader-of-excluded-pipe-misjudged.md), since it misjudged other options in both directions.

**Cost.** Once an excluded script was piped, a process without a script argument makes an `fstat` for each read. An interpreter for which `s` means something else, as in `python -Es count.py`, is unrecorded if it reads that pipe.

**Test.** `TestExcludedScriptInPipeIsNotRecorded`.
