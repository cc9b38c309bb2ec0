# The restore of one group erased a `refused` gap

- **Found by:** an independent test of the operator's tools.
- **Symptom:** a run whose second script was refused after the backup became `succeeded`, without a gap, and expired.
- **Cause:** neither the agent nor the stores saved a witness for the stream of a refusal.
- **Fix:** the agent saves one for each refusal. For a sealed run, the stores add one in case the agent could not, or was of an earlier release.
- **Cost:** with several groups, one more empty record for each refusal.
- **Test:** `TestRefusalGetsAWitness`, `TestRestoreOfOneGroupHidesNoRefusal`.
