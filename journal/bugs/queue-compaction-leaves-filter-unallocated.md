# The index build panicked after the compaction of a long queue

**Found by** `TestExtendedIndexOfRealScriptsEqualsBatchBuild` in CI.

**Symptom.** `index out of range with length 0` in `infer.(*DroppedValues).hasValue`.

**Cause.** For a queue with more than `maxWholeCount` operations, `compactRegion` selects settled pushes for removal, and `keepUnmatchedPushes` keeps them again. If it keeps all of them, `KeyPast.HasDropped` is set without a call of `addMutation`, which allocates the Bloom filter. The next period then indexed a nil slice, unless another key of the shard had dropped a mutation. The snapshot encoding is not involved: the panic reproduces without it.

**Fix.** `hasValue` treats the zero value as an empty filter, as the type documents. `HasDropped` stays set, which is conservative. The filter of `proofTracker`, the other user of `LocateHash`, is read only after a nil check.

**Test.** `compactor_test.go` in `internal/analysis/infer`.
