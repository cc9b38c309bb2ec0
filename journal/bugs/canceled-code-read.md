# `continue` answered "interrupted"

**Found by** a line breakpoint in a pool of spawned children.

**Cause.** A copy read ahead to a library and was closed meanwhile. The code file remembered the canceled read as the result for that library.

**Fix.** Only a successful read is remembered.

**Test.** `TestCanceledReadOfCodeDoesNotFailLaterReads` in `replay/sandbox`.
