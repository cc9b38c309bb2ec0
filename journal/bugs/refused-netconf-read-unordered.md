# A refused NETCONF read had no edge

**Found by** an independent test of the clients and connectors.

**Symptom.** Replay reported an interface as missing before the script that deleted it had run.

**Cause.** A request without operations is not ordered, and a failed read had none.

**Fix.** Every refused call, and a `commit check`, reads the server's state.

**Cost.** None was measured.

**Test.** `TestRefusedRequestsToDevicesFailAndAreOrdered`.
