# An event of an HTTP stream preceded its write

**Found by** an independent test of management scripts.

**Symptom.** Replay delivered the event early.

**Cause.** The whole stream was one read.

**Fix.** Each later receive of `text/event-stream`, NDJSON or a `watch` query follows the writes that were sent before it.

**Cost.** A run in which such a stream spans periods is indexed as a whole.

**Test.** `TestStreamEventFollowsItsWrite` in `internal/analysis/causal`.
