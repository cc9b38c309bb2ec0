# Entries with a compound key gave a false lost update

- **Found by:** an independent test of the clients and connectors, against a mock device.
- **Symptom:** `races` reported a lost update between different entries of a list with the key `type name`.
- **Cause:** an element that starts with a known scalar counted as a container, so all entries had one certain key.
- **Fix:** if a key name follows that scalar, the element may be any entry. Taking both for the key would miss conflicts in a container whose type changes.
- **Test:** `TestEntryWithACompoundKeyIsUncertain`.
