# A store that missed a revocation served its holder

- **Found by:** A review of the documented limits, reproduced with real processes.
- **Symptom:** A store that was down during `cluster revoke`, and started without its peers, let the revoked reader read a run. A client likewise trusted a revoked store whose peers did not answer.
- **Cause:** No message can reach such a node, so it can only refuse everyone. That was an option, and off.
- **Fix:** `store.reads_need_peer` is on by default, and applies to clients too. A store in the authority's own home, as in a local cluster, reads every revocation from its file and needs no peer.
- **Test:** `TestStoreThatMissedARevocationRefusesTheCertificate`, `TestClientRefusesARevokedStoreWhosePeersAreDown`.
- **Cost:** The last running store of a fleet's group serves nobody until the setting is turned off. An agent that reaches only one store spools its events without sending that store a copy.
