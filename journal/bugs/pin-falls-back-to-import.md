# `pin` and `mark` succeeded without reaching a store

**Found by** independent tests of the stores and of the operator's tools.

**How it showed.** With the stores down and an import of the same name, both exited with 0, and the run expired.

**Cause.** Name resolution tried the imports after any error of the stores.

**Fix.** `pin`, `unpin`, `mark`, `rm`, `seal` and `verify` use an import only if the stores confirm that they lack the name, or no cluster is configured. Other commands warn. `rm --force` had a similar fault: after one failed listing it took the name of a combination for its ID, and removed its runs. It now fails.

**Cost.** An import cannot be removed or verified by name while the configured stores are down.

**Test.** `TestImportDoesNotReplaceARunOnUnreachableStores` in `internal/recording/retention`.
