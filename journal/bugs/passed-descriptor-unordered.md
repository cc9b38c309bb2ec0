# Files, terminals and message sockets from `SCM_RIGHTS` ordered nothing

- **Found by:** a review of the documented limits.
- **How it showed:** a script that read such a descriptor replayed before the writer.
- **Cause:** the receiver records only the device, the inode and the mode.
- **Fix:** a file is ordered by its inode, and a lock follows its close. A terminal joins the description that was sent. A receive on a message socket is guessed to follow the last sends to it, and a send with an address is matched by content. A datagram socket pair now counts as a carrier of descriptors too.
- **Failed attempt:** `st_rdev` would name a terminal without its sender, but is recorded as 0. And `races` listed a passed log file, so the uses of a passed file now only order scripts.
- **Limits:** pipes, sockets and terminals need a recorded sender, and a carrier that is a connection or a socket pair.
- **Test:** `TestPassedFileIsOrderedByItsInode` and `TestPassedDatagramSocketIsOrdered` in `analysis/causal`, and the cases `passed-*` of `TestReplayKeepsTheOrderOfLocalChannels`.
