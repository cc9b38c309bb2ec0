# A script that failed in `exec sudo` during an overflow lost the other side of its race

- **Found by:** Independent test of the changes to retention.
- **Symptom:** The run was `unknown` and stayed, but the writer of a file that it had read expired. No release has this bug.
- **Cause:** A change gave such a run the state `unknown` instead of `failed`, and only failed, lost and running runs keep neighbors.
- **Fix:** The change is undone.
- **Cost:** [Such a script that passes is listed as `failed`](passing-script-listed-as-failed-after-gap.md) again.
- **Test:** `TestUnrecordedExecInOverflowIsNotTakenForAKill` reports the return of that change.
