# A ping on a device had no edges

**Found by** an independent test of the clients and connectors.

**Symptom.** `ping`, `dir` and a refused `show` did not follow the change that their output showed.

**Cause.** They had no operation, and only requests with operations are ordered.

**Fix.** Such a command reads `server:state` if it has any output, or a filter.

**Test.** `TestDeviceRequestWithoutKeyFollowsWrite` in `internal/analysis/causal`.
