# Deleting the cache failed a running command

**Found by** independent test of the stores.

**How it showed.** A command that was building a pack failed to rename it.

**Cause.** The pack, the causal index and its temporary files were created, renamed and opened by path.

**Fix.** They are used through their open files, a failed rename is ignored, and a missing directory is created again.

**Test.** `TestCacheMayBeDeletedWhileAPackIsBuilt` in `internal/recording`, and `TestCacheMayBeDeletedDuringABuild` in `internal/analysis/causal`.
