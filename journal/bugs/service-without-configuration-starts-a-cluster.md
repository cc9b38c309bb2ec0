# A marked service started a local cluster on a host without a configuration

- **Found by:** A review of the code.
- **Symptom:** Three stores and an agent ran in the service's control group, and its recordings never reached the fleet.
- **Cause:** Only the shell of cron tested for the configuration.
- **Fix:** `rollout --unit` refuses, and the generator writes no drop-in. A configuration that is deleted later takes effect at the next reload.
- **Cost:** None.
- **Test:** `TestGeneratorNeedsAConfigurationAndNoWritableFileSystem`.
