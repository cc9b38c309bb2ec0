# A pinned recording was lost with the starts that a later pin had kept

**Found by** an independent test of the operator's tools.

**Symptom.** The ID of a pinned or marked recording of a reused name stopped working after a later pin was withdrawn, or after a passing combination of only that run was sealed.

**Cause.** A manifest may become a delta only if its base stays as long. That was checked against the union of all pins, marks and combinations.

**Fix.** It is checked for each of them by itself. A delta that was saved earlier is not undone.

**Test.** `TestWithdrawingALaterPinLeavesAnEarlierPinnedRecording`.
