# `why` took an import for a stale read

**Found by** an independent test of the fixes.

**Symptom.** A script that opened a file once "was working with it" during an append, and the append of a bystander "acts on the old state".

**Cause.** `findForeignWrite` took the interpreter's listing of the script's directory for a first read, and a write of any actor for the reader's action.

**Fix.** It skips that listing, and the writes of other actors.

**Test.** `TestAppendBeforeTheOnlyReadIsNoStaleRead`.
