# Open: `restored-combined-runs-stay-lost`

- **Found by:** an independent tester of the operator's tools, with two groups.
- **Symptom:** the runs of a passing combination expire, and one group is restored. Those that return in part are `lost` and never expire, and they keep the complete ones too. Nothing is lost.
- **Cause:** `SelectRevivedStarts` keeps the starts of every combination, and a run with lost data keeps the others of its combination.
- **Not attempted:** the part that did not return may have had a failure or a mark, for which the combination would keep its runs. Expiring them needs proof that it had none.
- **Test:** `TestRevivedRunOfAPassingCombinationExpires` is expected to fail.
