# A paused agent made `sendmsg` fail for all processes of a user

- **Found by:** independent test of the client.
- **Symptom:** `ETOOMANYREFS` after 1,100 short reads of a large file.
- **Cause:** the shim queued descriptors without a bound, and the kernel counts those in flight against `RLIMIT_NOFILE`.
- **Fix:** a read sends none unless its payload is omitted, and a script sends at most 96 between two visits of its ring.
- **Test:** `TestPausedAgentLeavesDescriptorPassingIntact`.
- **Not covered:** the bound is for each script, so dozens of busy containers of one user can still reach 1,024 together.
