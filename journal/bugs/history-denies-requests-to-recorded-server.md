# `history` and `diff` ignored a recorded server

- **Found by:** An independent test of the commands that an on-call engineer uses.
- **Symptom:** "No request matches", and "the same order and outcomes" for a 403 and a 200 (diff-ignores-recorded-server).
- **Cause:** Both read only the requests to hidden components.
- **Fix:** They read all requests.
- **Test:** `TestHistoryListsRequestsToARecordedServer` and `TestDiffComparesEveryOutcome`.
- **Cost:** `history --peer` reads every process of a run of up to 10 million events, and of a larger one if no hidden component matches.
