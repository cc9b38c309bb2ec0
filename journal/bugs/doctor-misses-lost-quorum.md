# `doctor` reported a quorum that could not save

Found by the independent test of the operator's tools, during the documented move of a store. Scripts were refused while `doctor` exited with 0 and the agent's `/health` was 200.

**Cause.** Both counted writable stores. Two confirmations count only if the stores know each other's incarnations.

**Fix.** Both use the rule of the write path (`quorum.CountSavingStores`). The manual now says that a move refuses new scripts during two restarts.

**Test.** `TestStoresThatHaveNotReachedEachOtherAreNoQuorum`.
