# Open: with one store down, a retransmission delays saving beyond 250 ms

**Found by** a measurement over slow links; see [the agent's fast path](../agent-fast-path.md#slow-links).

**Symptom.** With 1% of the writes held for 280 ms, the 99th percentile of the time until saved was 394 to 554 ms. A host that is destroyed meanwhile loses a longer tail only if neither store has got it, and that tail is marked.

**Cause.** Both remaining stores must confirm, and each has one connection for segments, on which a lost packet delays all that follows.

**Not attempted.** Repeating a late append on a second connection would hide one loss, but not a second one. It also adds load to a link that is already congested.

**Test.** `TestSaveBypassesARetransmissionWhileOneStoreIsDown` is expected to fail.
