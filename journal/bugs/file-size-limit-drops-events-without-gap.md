# A script whose shim never started was recorded as complete

Found by an independent test. Under `ulimit -f 0` the run had succeeded with no access and no gap, and `replay` reported `reproduced` without the output.

**Cause.** The script was admitted, and then neither the shim's image nor the refusal could be written. The agent completed the empty ring with a start and an end.

**Fix.** A first process that ends with an empty ring gets a `refused` gap, whatever kept the shim from starting.

**Test.** `TestAdmittedScriptThatCannotWriteItsRefusalHasAGap`.
