# Two etcd servers with one cluster ID became one

- **Found by:** Independent test of the connectors.
- **Symptom:** A `proven` edge without assumptions compared the revisions of unrelated stores, and was reversed.
- **Cause:** The cluster ID follows from the configuration, and was taken to be unique.
- **Fix:** Addresses with one ID are not merged if a revision goes back from one to the other, or two writes have the same. Revisions that happen to fit one sequence are those that one cluster would give, so nothing can decide then, and the edge states `same_server`.
- **Test:** `TestRevisionsSeparateServersWithOneClusterID`, `TestEdgeBetweenTwoAddressesAssumesOneServer`.
- **Cost:** 40 bytes of memory for each request to an etcd cluster with several addresses.
