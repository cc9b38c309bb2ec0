# A refused confirmed commit counted as a write

**Found by** an independent test of the clients and connectors.

**Symptom.** `history` showed its values as acknowledged.

**Cause.** The failure of a call with unknown later effects was not examined.

**Fix.** Such a NETCONF commit is rejected like any other. On a command line, the writes of a refused command with unknown effects are uncertain.

**Cost.** None was measured.

**Test.** `TestRefusedRequestsToDevicesFailAndAreOrdered`.
