# A BLPOP that did not block followed an overlapping push

**Found by** an independent test of the connectors.

**Symptom.** A list held equal tokens before the run. A `BLPOP` took one at once, and got a `likely` edge from an `RPUSH` that was in flight.

**Cause.** The name of the command counted as evidence that it had waited.

**Fix.** The pop must have been outstanding for most of its time before the push was sent, and the push must have found the list empty. Otherwise the edge is a guess.

**Test.** `TestBlockingPopMayHaveTakenAnInitialElement` in `internal/analysis/causal`.
