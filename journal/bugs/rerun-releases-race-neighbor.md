# Running a failed job again released the other side of its race

**Found by** an independent test of the latest fixes.

**Symptom.** `prepare` raced with another run and `apply` failed. After both were run again under the same name, the other run expired, although the first `prepare` stayed. Retrying one of several dated steps did the same.

**Cause.** The summary left every restarted script out of its steps, also the starts that stay with a failure, and scripts that differ from a restarted one in a date.

**Fix.** The summary lists the starts within an hour of a failed one, and they keep neighbors. So does the hour after a marked start. Dated scripts count as steps for as long as expiry treats them so. Runs before and after the failure are ranked apart, so that the neighbors of the rerun displace none.

**Cost.** Summary version 3 has two more fields. Beyond 15 such starts, `ls` and the stores read the manifest. A failure keeps up to 128 more runs. Time was not measured.

**Tests.** `TestRerunKeepsTheNeighborsOfTheFailedAttempt`, `TestNeighborsOfARerunDisplaceNoneOfTheFailedAttempt`, `TestRerunKeepsTheNeighborOfAStepAfterAMark`.
