# A write that timed out had no edge to the read that showed it

**Found by** an independent test of the connectors.

**Symptom.** The reply to an `INSERT`, an etcd delete, an `RPUSH` or an `HDEL` was lost. Another script then saw the change in a listing, and no edge led to that read.

**Cause.** An unanswered write was ordered only if a read of exactly its footprint returned exactly its value.

**Fix.** The write precedes, by a guess, the first request of each actor that may show it and whose result nothing else explains. It then also follows the conflicting requests that ended before it. An undecoded request without a reply likewise precedes the next answered ones.

**Failed attempts.** Putting the write into the search was rejected without a trial: one that never applied would replace the `likely` edges around it by guesses.

**Cost.** A listing gets the guess even if the write never applied.

**Failed attempts.** The first version left out reads of what seemed the initial value, and removals such as `ZPOPMIN`, as an independent check found (`TestTimedOutWriteMayExplainWhatSeemsInitial`).

**Test.** `TestTimedOutWritePrecedesTheListingThatShowsIt` and `TestTimedOutEtcdDeletePrecedesOnlyTheReadThatShowsIt` in `internal/analysis/causal`.
