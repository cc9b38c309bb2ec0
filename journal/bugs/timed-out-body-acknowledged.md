# An HTTP write whose response body timed out was acknowledged

**Found by** an independent test of the connectors, as a lead.

**Symptom.** `history` showed a `PUT` as acknowledged although the client gave up during its streamed progress.

**Cause.** The outcome came from the status alone.

**Fix.** It is unknown if the client waited in vain for the rest of the body.

**Test.** `misstated_test.go` in `internal/analysis/protocol/decode`.
