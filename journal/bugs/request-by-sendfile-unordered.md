# A request that only `sendfile` sent had no edge

**Found by** an independent test of management scripts.

**Symptom.** A read of its value could run first.

**Cause.** The unrecorded bytes made a gap in the stream, and no request.

**Fix.** A placeholder makes them an opaque request. A live replay refuses that peer.

**Cost.** None measured.

**Test.** `TestRequestBySendfileIsOrdered` in `internal/analysis/causal`.
