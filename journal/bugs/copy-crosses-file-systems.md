# `copy_file_range` succeeded between file systems

- **Found by:** an independent test of the clients.
- **Symptom:** a recorded call copied where the kernel fails with `EXDEV`. It gave `EINVAL` for a directory, and crashed at an invalid offset pointer.
- **Cause:** the hook had its own subset of the kernel's checks.
- **Fix:** it first makes the system call with a count of 0, and records the result. Comparing `st_dev` would be wrong for NFS and Btrfs subvolumes.
- **Cost:** `FeatureCheckedCopies`, so earlier releases refuse to replay new recordings. An error that a file system raises only while it copies is still not seen.
- **Test:** the case `copy_with_invalid_operands` of `TestShimKeepsNativeSemantics`.
