# Open: `lost-group-leaves-no-gap`

**Found by** a review of the documented limits.

**Symptom.** After a group loses all three disks, a passing or unsealed script that was wholly in it leaves no gap. If its run name is reused, the run looks complete.

**Cause.** No other group has a record of such a script. A fix would save a witness of every start in a second group.

**Fix.** Not attempted.

**Test.** `TestKnownIssues/lost-group-leaves-no-gap` in `test/reproducers` is expected to fail.
