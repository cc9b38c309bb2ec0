# A refused SNMP `SET` had no edge

**Found by** an independent test of the clients and connectors.

**Symptom.** Replay refused it before another script had destroyed its row.

**Cause.** Only three errors gave a request an operation.

**Fix.** An answered request without operations reads the agent's state.

**Cost.** None was measured.

**Test.** `TestRefusedRequestsToDevicesFailAndAreOrdered`.
