# A retransmitted SNMP request had a reversed `proven` edge

**Found by** an independent test of the clients and connectors.

**Symptom.** A response was lost, another script set the value, and the retransmission read it. The edge held the first transmission until after that `SET`.

**Cause.** A response was [paired with the first transmission](../protocol-decoders.md), although any may have caused it.

**Fix.** The last transmission of a read gets the response, and is ordered only by time. A first attempt did so for a `SET` too, and called the values stale. If the response was only late, that reversed two writes and blamed a cache.

**Cost.** The values of such a read prove no order.

**Test.** `TestSNMPResponses`.
