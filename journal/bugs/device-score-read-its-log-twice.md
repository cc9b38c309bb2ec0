# The score of device edges read its log twice

**Symptom.** `TestDeviceEdgesMatchItsLog` panicked once, at an entry of the device's log that had no command.

**Cause.** The test matched commands to one reading of the log, and scored a second one. Each entry of the first gets a command, so the device had logged another in between, probably a final `exit`, for which netmiko does not wait.

**Fix.** The log is read once. The assertions are unchanged.
