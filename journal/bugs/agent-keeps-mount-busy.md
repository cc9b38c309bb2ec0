# The agent kept a volume from being unmounted

An independent test of the client found that `umount` failed with `EBUSY` after a script had run a program from the volume.

The agent kept each mapped file open for at least five minutes, so that an upgrade could not remove it before its upload. It now does that only on the mounts of `/` and `/usr`, and copies other
files to memory, up to 256 MiB. A first version opened them again for the upload, and [lost deleted ones](deleted-program-on-other-mount.md). The shim also retries `umount2` for 250 ms, in case the agent is reading at that moment.
A setuid `umount` runs unrecorded, and can still meet that moment.

Test: `TestScriptMayUnmountTheVolumeOfItsProgram`.
