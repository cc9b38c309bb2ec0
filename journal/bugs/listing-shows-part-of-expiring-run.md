# A listing showed a part of a run that was expiring

**Symptom.** In full stores, `ls` briefly showed a run that had succeeded as `running` or `lost`.

**Cause.** A listing asks each store only about the objects that it has not listed. Full stores have different objects of a run. If the run's tombstone arrived between the listing and that question,
those objects counted as removed, and the ones that both stores had listed did not. What remained could be the registration alone, which is a script without an end.

**Fix.** A store that reports a removal is asked about the rest of that run too. `TestListingShowsNoPartOfARunThatExpiresMeanwhile` has the schedule. It was derived from the code: the original observation left no evidence.

**Not covered.** A script whose end only one full store has accepted has the state that the answering stores know.
