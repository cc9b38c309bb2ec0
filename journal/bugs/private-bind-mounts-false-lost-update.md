# `races` reported a lost update between private files

**Found by** an independent test of the fixes of the order.

**Symptom.** `races` reported a lost update between private files of two mount namespaces if they were on one device, as with `PrivateTmp`, or were replaced by `rename`.

**Cause.** `separatePrivateFiles` compared only devices, and a rename has none.

**Fix.** A rename has the inode that its script last wrote under the old name. A path is also private if an open finds an earlier inode again after another script has shown a new one. The scripts that share an inode of such a path still share the file.

**Cost.** Mounts are still not recorded. Scripts that get each other's freed inode, or that never open the path again, count as sharing it. Replay orders them in any case.

**Test.** `TestPrivateFilesOfOneDeviceHaveNoLostUpdate`.
