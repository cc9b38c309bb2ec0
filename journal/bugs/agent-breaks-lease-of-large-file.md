# The agent's open killed a script that had a lease

- **Found by:** independent test of the client.
- **Symptom:** `SIGIO` ended a script that read a file of 2 MB under `F_SETLEASE`. A mapping did the same.
- **Cause:** the agent opened the file, although the ring had the payload.
- **Fix:** it opens a file only for omitted payloads. The shim omits none under a write lease, and copies the mapping of such a file to the ring.
- **Test:** `TestAgentBreaksNoLease`.
- **Not covered:** a lease that is taken after reads that exceeded the ring, and before the agent has saved them. One after a mapping has [its own fix](lease-after-mapping.md).
