# An accepted SQL login had no edges

**Found by** an independent test with real programs.

**Symptom.** A script that waited until it could connect was not ordered after `CREATE ROLE`.

**Cause.** Only a refused login read the state of the server.

**Fix.** An accepted one does too, for inference.

**Test.** `TestLoginFollowsTheDefinitionOfItsUser` in `internal/analysis/causal`.
