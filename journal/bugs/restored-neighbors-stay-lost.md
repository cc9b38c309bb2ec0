# Open: `restored-neighbors-stay-lost`

- **Found by:** an independent tester of the operator's tools, with two groups.
- **Symptom:** a failure is removed, the passing runs that it kept expire, and one group is restored. Some of them are `lost` and never expire. Nothing is lost.
- **Cause:** `SelectRevivedStarts` keeps a run with any hold record, also a released one.
- **Not attempted:** a hold looks released whenever its owner is absent, also if the restore of the next group would bring that back. Ignoring it would then delete a failure's neighbors.
- **Test:** `TestRevivedRunWithAReleasedHoldExpires` is expected to fail.
