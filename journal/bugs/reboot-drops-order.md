# A reboot removed the order through files and local servers

**Found by** an independent test of the core.

**Symptom.** A script wrote a file, the host rebooted, and another script read it. Replay ran the reader first.

**Cause.** The identity of a host's file system, and of a server on a loopback address or Unix socket, included the boot ID.

**Fix.** Those channels are identified by the host's name. Connections, PIDs and terminals still belong to one boot.

**Cost.** Two machines with the same `host` now count as having the same files and local servers.

**Test.** `TestFilesAndLocalServersOutlastReboot` in `internal/analysis/causal`.
