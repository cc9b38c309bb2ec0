# Open: a live replay diverges although a reply shows the ID

**Found by** an independent test of the live replay's fixes.

**Symptom.** After a canceled statement that draws IDs, the replay diverges with equal IDs.

**Cause.** A further pass can confirm only one ID of one sequence after one cancellation.

**Attempts.** Wider rules reported `reproduced` with other IDs, and were narrowed.

**Test.** `TestFunctionConfirmsItsIDAfterTwoCancellations`, expected to fail.
