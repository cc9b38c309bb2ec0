# Open: `volatile-refusal-is-lost-at-reboot`

- **Found by:** a review of the documented limits.
- **Symptom:** a script that ran unrecorded leaves no gap, after a warning of `record`.
- **No fix is possible:** neither the disk nor the stores have taken the refusal before the reboot, and the script must start within its bound. `--required` does not start it.
- **Test:** `TestRefusalSurvivesFailedDiskAndReboot` is expected to fail.
