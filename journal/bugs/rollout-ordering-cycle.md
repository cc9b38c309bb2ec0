# A rollout closed an ordering cycle at the next boot

- **Found by:** An independent test of the operator's tools.
- **Symptom:** After `rollout --unit` of a service with `Before=network.target`, 12 of 12 boot transactions dropped that service, the agent or `network.target`.
- **Cause:** The mark always ordered the service after the agent, which follows the network.
- **Fix:** The mark has no order. The generator adds it, and refuses each service that systemd orders before the agent by any path. The package and `rollout` remove the order from earlier marks. See [the design](../rollout.md#changing-only-what-can-be-verified).
- **Cost:** Such a service is not recorded, also when it is started by hand.
- **Test:** `TestRolloutClosesNoOrderingCycle`, `TestPackageUndoesARolloutOnlyIfItsShellGoes`.
