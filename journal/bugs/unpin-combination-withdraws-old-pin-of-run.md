# `unpin COMBINATION` withdrew a run's own pin of release 0.1.0

- **Found by:** an independent test of the operator's tools.
- **Symptom:** a run that 0.1.0 had pinned both by itself and in a combination got an expiry time, without a notice.
- **Cause:** such pins have no tag, and all of a run's counted as those of the combination.
- **Fix:** a run with more such pins than the combination's name keeps them, with the usual notice. One that is also in another pinned combination loses only as many as the name has, and only if all cover the same starts.
- **Failed attempt:** without that condition, the pin of a later start could be withdrawn, and pinned data expired. An independent test found it; `TestUnpinOfACombinationLeavesTheUntaggedPinOfALaterStart` shows it.
- **Cost:** the runs of a `pin COMBINATION` that 0.1.0 had to repeat after an interruption may need `unpin RUN`. So does a run that two combinations pinned with different starts.
- **Test:** `TestUnpinOfACombinationLeavesARunsOwnUntaggedPin`.
