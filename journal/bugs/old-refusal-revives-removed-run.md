# Open: `old-refusal-revives-removed-run`

**Found by** a review of the documented limits.

**Symptom.** A refusal waits on its host until the stores have forgotten the removal of its run. The agent then saves it, which creates the run again with only that refusal.

**Cause.** An [old spool file](old-spool-revives-removed-run.md) is held back if its saved origin is absent. A refusal has no saved origin, and may be the only record of a run that nobody removed.

**No fix was tried.** Old refusals of absent runs could be held for the operator too.

**Test.** `TestRefusalThatIsOlderThanTheTombstonesRevivesNoRun` in `internal/capture/agent` is expected to fail.
