# A terminal that a script inherited ordered nothing

- **Found by:** a review of the documented limits.
- **How it showed:** a read of standard input had no edge from the recorded write to the terminal's master.
- **Cause:** only an open made a description a terminal.
- **Fix:** an inherited `/dev/pts/N` counts as opened at the script's start. An inherited master has no number, and is guessed to belong to the slaves of its host that have no other.
- **Cost:** the scan keeps 24 bytes for each transfer on an inherited terminal.
- **Test:** `TestInheritedTerminalIsOrdered` and `TestInheritedMasterIsGuessedToBelongToTheSlavesOfItsHost` in `analysis/causal`. They replace a test whose reader had no standard input.
