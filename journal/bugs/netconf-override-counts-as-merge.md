# A load that overrides the configuration counted as a merge

- **Found by:** an independent test of the clients and connectors, against a mock device.
- **Symptom:** the commit that removed an interface had no edge to the read that missed it.
- **Cause:** the parser dropped the attribute `action` of `load-configuration`.
- **Fix:** `override` and `update` are the operation `replace` on the root.
- **Test:** `TestOverridingLoadReplacesTheCandidate`.
