# `history` showed the answer to a device's password prompt

**Found by** an independent test of masking.

**Symptom.** A passphrase that answered `[sudo] password for admin:` was shown by `history` and the page.

**Cause.** Only undecoded requests were checked for a preceding prompt, and an answer with spaces was not learned.

**Fix.** Every request is checked, and a sent answer is learned with its spaces.

**Test.** `TestHistoryMasksAnswerToPromptOfDevice` in `internal/cli`.
