# `why` blamed the lock of a row that a query excluded

- **Found by:** An independent test of `why`, with failures aimed at its rules.
- **Symptom:** An empty result of `SKIP LOCKED` for pending jobs was blamed on the lock of a finished job.
- **Cause:** The first lock that might overlap was taken, and the doubt about it was dropped.
- **Fix:** A lock does not count if its own reply contradicts the condition. Under another condition it is only a lead.
- **Test:** `TestSkippedRowMustMeetTheCondition`.
- **Cost:** None known.
