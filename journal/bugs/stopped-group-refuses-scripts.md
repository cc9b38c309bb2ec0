# Open: `stopped-group-refuses-scripts`

**Found by** a review of the documented limits.

**Symptom.** While one of two groups is down, about half of the new scripts are not recorded.

**Cause.** Each stream belongs to one group, and admission does not fall back to another.

**Fix.** Not attempted.

**Test.** `TestKnownIssues/stopped-group-refuses-scripts` in `test/reproducers` is expected to fail.
