# After a rollout, a service ran another command

- **Found by:** An independent test of the operator's tools.
- **Symptom:** With a linked unit file, a hidden drop-in or one without a section, the service ran the vendor's command, or one that systemd had ignored.
- **Cause:** The generator had its own loader of units.
- **Fix:** Systemd names the files, and loads the result again. A service whose commands would differ gets no drop-in. The own loader is deleted.
- **Cost:** About 0.3 s for each reload on a host with a mark.
- **Test:** `TestServiceRunsTheCommandThatSystemdHadLoaded`, `TestGeneratorNeedsAConfigurationAndNoWritableFileSystem`.
