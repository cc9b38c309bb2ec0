# Open: `restore-hides-later-script-of-shared-stream`

- **Found by:** an independent test of the operator's tools.
- **Symptom:** a backup falls between two scripts that share their streams, and the second fails. After the restore of their group the run is `succeeded`, without a gap.
- **Cause:** a witness has no length, so it shows an absent stream but not a shortened one.
- **Lead:** a record in another group with the stream's length at each later registration. This was not tried. Only the agent can save it in time, since the run may still be running. It needs a new kind of record that agents may write: earlier releases would take a witness with a longer name for that of a lost stream.
- **Test:** `TestRestoreOfOneGroupHidesNoLaterScriptOfAStream` is expected to fail.
