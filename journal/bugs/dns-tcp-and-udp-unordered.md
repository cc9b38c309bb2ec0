# A DNS server was two components, one for each transport

**Found by** an independent test of the clients and connectors.

**Symptom.** An update over TCP had no edge to the query over UDP that read its record.

**Cause.** A channel's identity included its transport.

**Fix.** It no longer does.

**Failed attempts.** In the first version a recorded UDP listener hid an unrecorded TCP server on the same port, as an independent check found (`TestRecordedDatagramServerHidesNoStreamServer`).

**Test.** `TestStreamsAndDatagramsReachOneServer` in `internal/analysis/causal`.
