# `why` missed a lost update through a replaced file

An independent test of the on-call commands found it: a script waited in `flock` on a file that the holder then replaced by a rename.

**Cause.** Files are keyed by path, so the read seemed to see the new file.

**Fix.** `markReadsOfReplacedFiles` places the state of such a read before the first rename after its open.

**Tests.** The scenario `read_of_replaced_file`.
