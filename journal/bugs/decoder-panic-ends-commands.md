# A panic in a decoder would end every command on the run

**Found by** reading the code.

**Symptom.** No recorded input is known to do it. A decoder that was made to panic ended the program.

**Cause.** Only the SNMP parser recovered.

**Fix.** A panic while a connection or an SSH session is decoded is an error like any other: the rest, including the request that caused it, is opaque, and `peers` gives the reason. A panic in a summary becomes its text. One in the consumer of the requests is not recovered.

**Test.** `TestPanicOfADecoderLeavesOpaqueRequests` and its neighbors in `internal/analysis/protocol/decode`.
