# Open: `quarantine-restore-leaves-lost-runs`

**Found by** an independent test of the operator's tools.

**Symptom.** With two groups, passing runs that had expired weeks before were restored from one store's quarantine. Those with a part in the other group were `lost`, and never expired.

**Cause.** Such a run expires only while [another group has its tombstone](restored-group-lists-expired-runs-as-lost.md). Once that is forgotten, it looks like a run whose other group was lost, and its missing part may have had a failure.

**Not attempted.** An expiry without that evidence could delete what is left of a failed run. `rm` deletes them.

**Test.** `TestKnownIssues/quarantine-restore-leaves-lost-runs` in `test/reproducers` is expected to fail.
