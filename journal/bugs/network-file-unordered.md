# A file that two hosts share ordered nothing

- **Found by:** a review of the documented limits.
- **How it showed:** a read could replay before another host's write.
- **Cause:** files were identified on one host.
- **Fix:** a read or lock is guessed to follow another host's last change if path and inode are equal and the file has no block device. So is a check whose result has changed. `flock` and record locks still count as one lock, as they are on NFS: that adds order which held, and loses none.
- **Limits and cost:** `/dev` and `/run` are left out, since an independent check found equal inodes there on separate hosts. Another local file system without a block device can still get needless guesses. It was tested with generated events, not on a real network file system. `races` does not compare the hosts.
- **Test:** `indirect_test.go` in `analysis/causal`.
