# Open: `restore-hides-later-script-of-shared-stream`

- **Found by:** an independent test of the operator's tools.
- **Symptom:** a backup falls between two scripts that share their streams, and the second fails. After the restore of their group the run is `succeeded`, without a gap.
- **Cause:** a witness has no length, so it shows an absent stream but not a shortened one.
- **Test:** `TestRestoreOfOneGroupHidesNoLaterScriptOfAStream` is expected to fail.
