# The timeline omitted the links of the steps in other runs

- **Found by:** An independent test of the pages.
- **Symptom:** For a lost update between two other runs, `why` printed what orders each of their steps, and the page did not.
- **Cause:** The page shows those steps as remarks, which had only the time, the location and the text.
- **Fix:** Each remark ends with the links of its step.
- **Cost:** None.
- **Test:** `TestRemarkOnAStepOfAnotherRunHasItsLinks`.
