# Open: `--live` diverges after the first creation of a run got no reply

**Symptom.** The next creation gets another ID in the scratch service.

**Cause.** No earlier creation returned an ID, so the next ID does not show whether the unanswered request took effect.

**Fix.** Not attempted.

**Test.** `TestFirstCreationOfARunIsWithheldIfItsRetryGetsTheFirstID` is expected to fail.
