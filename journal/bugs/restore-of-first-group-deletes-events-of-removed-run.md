# The stores deleted restored events before the next group was restored

**Found by** an independent test of the operator's tools.

**Symptom.** Runs with a script that had no end were backed up and then removed. Two groups were restored 20 s apart. Up to a quarter of the runs returned with only their registration, and the gap looked like the loss of their host.

**Cause.** The group that was not yet restored still had the script's tombstone, so the restored streams counted as its remainder. The [delay for restored garbage](restored-run-stays-lost.md) did not apply to remainders.

**Fix.** One function plans both kinds of removal, and applies the delay to both. If one stream is restored, the whole remainder waits, because the stream needs its links.

**Cost.** After the restore of only one group, or an `rm` that fails between two groups, such a remainder is deleted up to a day later.

**Test.** `TestRestoredStreamIsNotTakenForARemainder`.
