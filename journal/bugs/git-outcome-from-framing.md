# The Git decoder took the outcome from the framing, and a hook for a constraint

- **Found by:** An independent test of the reports.
- **Symptom:** A push that the server had reported as `ok` before a slow hook was "unknown". A hook's refusal was blamed on a push to another branch. A fetch that got an error was acknowledged.
- **Cause:** The outcome was set at the final flush. Every unknown reason was an SQL constraint, for which any write with a common token counts.
- **Fix:** The report and the error packets decide the outcome. An unknown reason is a plain error.
- **Cost:** None.
- **Test:** `TestGitOutcomeFollowsTheReportAndNotTheFraming`.
