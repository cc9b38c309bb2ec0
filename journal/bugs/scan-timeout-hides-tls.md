# A scan that timed out lost the TLS keys without a gap

- **Found by:** an intermittent failure of `TestTLSOfLibrariesWithoutHooksIsDecrypted` on busy cores.
- **How it showed:** `ls` and `ps` listed no gap, and `grep` said "no match" about plaintext that the script had received.
- **Cause:** after 2 s a script goes on without the sites of a new file. Only replay read the marker of that.
- **Fix:** the agent scans such a file when it saves the mapping, and marks a gap if the file has sites for TLS. Replay passes that gap. `grep` counts the gaps of what it searched.
  A gap for every unscanned file was rejected: each `sleep` that starts during a restart of the agent would keep its run for ever, although nothing is missing.
- **Setting:** `agent.scan_timeout` lets an overloaded host avoid the loss, and test clusters raise it. Deriving it from `admission_timeout` would have lengthened the stall of running scripts wherever that is raised.
- **Not changed:** a file whose content the shim copies, because it is only seconds old, gets no such gap.
- **Tests:** `TestTLSLibraryThatWasNotScannedInTimeIsAGap`, `TestRingHasConfiguredScanTimeout`.
