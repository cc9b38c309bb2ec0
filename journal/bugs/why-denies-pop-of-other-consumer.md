# `why` denied the pop of another consumer

- **Found by:** An independent test of `why`.
- **Symptom:** "No later change was found" of a queue that another worker had emptied.
- **Cause:** The search left out pops.
- **Fix:** The consumer is named, and the sentence needs the absence of any later change.
- **Test:** `TestPopOfAnotherConsumerIsAChange`.
- **Cost:** None known.
