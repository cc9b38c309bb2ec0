# The agent's handle of a large file failed a script

- **Found by:** independent test of the client.
- **Symptom:** a script got `ENOSPC` for 9 s after `rm`, and could not unmount a volume that it had mounted at `/srv` (`idle-agent-keeps-data-mount-busy`), or any volume while the agent was paused.
- **Cause:** the shim sent every large file that was read, and only a garbage collection closed the handle. Any mount at a data directory counted as permanent.
- **Fix:** the shim sends a file only when it omits a payload. The handle has a reference count, and is closed once those reads are saved. A data directory needs a settled mount.
- **Test:** `TestAgentHoldsFileOnlyForUnsavedOmittedReads`, `TestAgentLeavesNewMountAtDataDirectoryClosed`, `TestScriptMayUnmountWhileAgentIsPaused`.
- **Beyond the ring:** such a file is the only copy of its reads. A second after the last, the unsaved blocks of a deleted or renamed one are copied to the spool, and it is closed. They then also survive a restart, where they were a gap (`TestOmittedReadsOfDeletedFileMoveToSpool`). Without room in the spool it keeps its space until the upload.
