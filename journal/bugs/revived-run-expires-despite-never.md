# `ls` showed `never` for partly restored runs that then expired

**Found by** an independent test of the operator's tools.

**Symptom.** One of two groups was restored after the runs of its backup had expired. `ls` listed them as `lost` with the expiry `never`, and they were gone one retention period later.

**Cause.** Only the stores applied [the rule for such runs](restored-group-lists-expired-runs-as-lost.md).

**Fix.** `ls` applies it too. It shows the run's original time of expiry, which is the earliest possible one, and may have passed.

**Cost.** With several groups, two more requests for each listed run that is `lost`.

**Test.** `TestListingShowsThatARevivedRunExpires`.
