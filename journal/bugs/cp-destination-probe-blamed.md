# Open: `cp-destination-probe-blamed`

**Found by** an independent test of `why`.

**Symptom.** If the source of `cp` is missing, `why` blames the missing destination.

**Cause.** Probably, `explainFailedCall` accepts any recent `ENOENT`, and the failed `stat` of the source is no finding.

**Fix.** Not attempted.

**Test.** `TestKnownIssues/cp-destination-probe-blamed` in `test/reproducers` is expected to fail.
