# `umount` failed right after a program had run from the volume

- **Found by:** repeating the tests on busy cores.
- **Symptom:** `TestScriptMayReplaceItsPrivateMount` failed in 6 of 20 runs with "target is busy".
- **Cause:** the shim sends a mapped file without waiting, and the setuid `umount` has no shim to retry its call.
- **Fix:** before an unrecorded exec in a chroot or mount namespace, the shim sends a pipe after those files, and waits until the agent has copied them and closed it.
- **Test:** `TestUnrecordedUnmountWaitsForSlowAgent`.
- **Cost:** one round trip to the agent for such an exec, and up to `scan_timeout` once in each pause of the agent.
