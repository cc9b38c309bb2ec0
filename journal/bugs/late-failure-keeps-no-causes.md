# A failure that arrived after its run was lost kept no causes

- **Found by:** Independent test of the stores.
- **Symptom:** A script failed while its agent was stopped. Its writer expired after the events had arrived.
- **Cause:** A lost start already counted as failed, and only a change of the outcome made a task.
- **Fix:** A change of the number of accesses or of the gaps makes one too. A failure also selects again when a host that was silent at its time has delivered.
- **Test:** `TestLateEventsOfALostScriptSelectItsCausesAgain`, `TestWriterThatASilentHostDeliversLateIsHeld`.
