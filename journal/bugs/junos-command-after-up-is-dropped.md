# The command after Junos's `up` was dropped

- **Found by:** an independent test of the clients and connectors, against a mock device.
- **Symptom:** `up 1 set mtu 9000` had no writer in `history` and no edge to its read.
- **Cause:** every `up` counted as navigation.
- **Fix:** its command is executed. A change may affect any statement, since the words do not show where a level ends.
- **Cost:** such a commit conflicts with every other request to the configuration.
- **Test:** `TestDeviceCommandsConflictOnlyOnSharedSettings`.
