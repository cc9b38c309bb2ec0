# Open: `refused-required-script-leaves-run`

- **Found by:** An independent test, as a lead.
- **Symptom:** A refused `record --required` does not start its script, but the run gets a `refused` gap and stays until `rm`.
- **Cause:** `record` saves the same refusal with and without the flag.
- **Fix:** Not attempted. Omitting the refusal is unsafe, since the registration may already be saved, and the run would then be `lost`. It needs a refusal that withdraws a registration, and an expiry of runs without scripts.
- **Test:** `TestRefusedRequiredScriptLeavesNoRun` is expected to fail.
