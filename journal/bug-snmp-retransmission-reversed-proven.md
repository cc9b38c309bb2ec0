# A retransmitted SNMP request had a reversed `proven` edge

**Found by** an independent test of the clients and connectors.

**Symptom.** A response was lost, another script set the value, and the retransmission read it. The edge held the first transmission until after that `SET`.

**Cause.** A response was [paired with the first transmission](protocol-decoders.md), although any may have caused it.

**Fix.** The last transmission gets the response. The earlier ones may take effect at any time, and the values that it read may be stale, which covers a late response to one of them.

**Cost.** None was measured.

**Test.** `TestSNMPResponses`.
