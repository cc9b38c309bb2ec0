# The first NETCONF call had the time of the hello

**Found by** an independent test of the connectors, as a lead.

**Symptom.** `history` showed it too early.

**Cause.** The hello is part of its bytes.

**Fix.** The request starts at the access that sent the call.

**Test.** `misstated_test.go` in `internal/analysis/protocol/decode`.
