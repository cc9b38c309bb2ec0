# `ls` showed `never` for a run that later expired

- **Found by:** A load with failing groups and `max_failures_per_group`, whose listings were compared with later ones.
- **Cause:** A run with a part in an absent group has an `unverified` gap, and a run with a gap is kept. That gap closes when the group returns. So does the gap of a script that is still running.
- **Fix:** Such a run shows its earliest expiry, with "or later". A running run that has not failed shows "after its end".
- **Test:** `TestRunWithAPartInAnAbsentGroupIsNotListedAsKept`.
